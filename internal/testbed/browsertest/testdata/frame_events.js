// Runs in the core's worker. Sends the page a frameEvent of frame_events_linux_test.go for each frame that the core hands to the player.
// The test defines shouldDecode.

const { FramePlayback, frameKinds } = await import(`${location.origin}/assets/frame_playback.js`);
const [channel, events] = [new BroadcastChannel("frame events"), []];
const { addFrame } = FramePlayback.prototype;
FramePlayback.prototype.addFrame = function (frame) {
  const time = performance.timeOrigin + performance.now();
  const checksum = frame.data.subarray(-32).reduce((sum, byte) => (31 * sum + byte) >>> 0, 0);
  events.push({ Speaker: frame.speakerId, Kind: frameKinds.indexOf(frame.kind), Checksum: checksum, CaptureTime: frame.captureTime, Time: time });
  if (shouldDecode) addFrame.call(this, frame);
};
setInterval(() => channel.postMessage(events.splice(0)), 500);
