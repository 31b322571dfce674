// Reads the time codes of devices.js from decoded sound and pixels. Runs after probe.js.
//
// The sound sweeps its frequency once a second, so each block tells its position in the sweep. A concealed, dropped or
// repeated packet breaks the sequence of positions. The picture carries its frame number as a bar code.

window.timecode = {
  startHz: 500,
  hzPerMs: 3,
  barCount: 20,
  barWidth: 32,
  barY: 100,
  /** @type {number[][]} Intact stretches of sound: the start and end position, and the time of the start, all in ms. */
  soundRuns: [],
  /** @type {number[][]} Main pictures: the frame number, the time at which it was drawn or submitted, and that of its display or 0. */
  frames: [],
};

const maxRunBlockCount = 10;
const maxPositionErrorMs = 4;

/** Returns the position in the sweep of the first sample, or NaN for silence. */
function findPosition(samples, sampleRate) {
  const crossings = [];
  let energy = 0;
  for (let index = 1; index < samples.length; index++) {
    const [previous, sample] = [samples[index - 1], samples[index]];
    energy += sample * sample;
    if (previous < 0 && sample >= 0) crossings.push((1000 * (index - sample / (sample - previous))) / sampleRate);
  }
  if (energy < 0.01 * samples.length) return NaN;
  const frequency = (1000 * (crossings.length - 1)) / (crossings.at(-1) - crossings[0]);
  return (frequency - timecode.startHz) / timecode.hzPerMs - (crossings[0] + crossings.at(-1)) / 2;
}

/** Records the sound of track. getStartTime returns the time of an AudioData's first sample. */
function watchSound(track, getStartTime) {
  let run = [];
  probe.readSamples(track, (samples, sampleRate, audio) => {
    const blockMs = (1000 * samples.length) / sampleRate;
    const position = findPosition(samples, sampleRate);
    const block = { position, sweepTime: getStartTime(audio) - position };
    const isIntact = Math.abs(position - run.at(-1)?.position - blockMs) <= maxPositionErrorMs;
    if (isIntact) run.push(block);
    if (isIntact && run.length <= maxRunBlockCount) return;
    const sweepTimes = run.map(({ sweepTime }) => sweepTime).sort((left, right) => left - right);
    if (run.length > 1) timecode.soundRuns.push([run[0].position, run.at(-1).position, sweepTimes[run.length >> 1] + run[0].position]);
    run = [block];
  });
}

/** Returns one sweep as Opus packets of 20 ms, in base64. They are the second of three sweeps, so they can be repeated. */
timecode.encodeSweep = async () => {
  const [sampleRate, packets] = [48000, []];
  const output = (chunk) => chunk.copyTo((packets[packets.length] = new Uint8Array(chunk.byteLength)));
  const encoder = new AudioEncoder({ output, error: reportError });
  encoder.configure({ codec: "opus", sampleRate, numberOfChannels: 1, bitrate: 48000 });
  const data = Float32Array.from({ length: 3 * sampleRate }, (_, index) => {
    const seconds = (index / sampleRate) % 1;
    return 0.3 * Math.sin(2 * Math.PI * seconds * (timecode.startHz + 500 * timecode.hzPerMs * seconds));
  });
  encoder.encode(new AudioData({ format: "f32", sampleRate, numberOfChannels: 1, numberOfFrames: data.length, timestamp: 0, data }));
  await encoder.flush();
  return packets.slice(50, 100).map((packet) => btoa(String.fromCharCode(...packet)));
};

/** Records the sound of a microphone's track. */
timecode.watchMicrophone = (track) => {
  // A timestamp is the audio thread's time of delivery. The least delay to this thread gives the origin of its clock.
  let origin = Infinity;
  watchSound(track, ({ timestamp, duration }) => {
    origin = Math.min(origin, probe.getTime() - timestamp / 1000);
    return origin + (timestamp - duration) / 1000; // A block is delivered when its last sample has been captured.
  });
};

/** Records the output of node, at the times at which the browser says that the device plays it. */
function watchLoudspeaker(node) {
  // A second channel carries the context's time, as a share of rampSeconds.
  const rampSeconds = 8192;
  const { context } = node;
  const [merger, ramp] = [new ChannelMergerNode(context, { numberOfInputs: 2 }), new ConstantSourceNode(context)];
  const startSeconds = context.currentTime + 0.1;
  ramp.offset.setValueAtTime(startSeconds / rampSeconds, startSeconds).linearRampToValueAtTime(1, rampSeconds);
  ramp.start(startSeconds);
  const gate = new GainNode(context, { gain: 0 });
  gate.gain.setValueAtTime(1, startSeconds);
  node.connect(gate).connect(merger, 0, 0);
  ramp.connect(merger, 0, 1);
  const rampValue = new Float32Array(1);
  watchSound(merger.connect(new MediaStreamAudioDestinationNode(context)).stream.getAudioTracks()[0], (audio) => {
    audio.copyTo(rampValue, { planeIndex: 1, frameCount: 1, format: "f32-planar" });
    const { contextTime, performanceTime } = context.getOutputTimestamp();
    return performance.timeOrigin + performanceTime + 1000 * (rampValue[0] * rampSeconds - contextTime);
  });
}

/** Records the frames that video is given at the camera's full size, and when they are displayed. */
async function watchPictures(video) {
  const { barCount, barWidth, barY } = timecode;
  const displayTimes = new Map();
  const noteDisplay = (_, { mediaTime, expectedDisplayTime }) => {
    displayTimes.set(Math.round(1e6 * mediaTime), performance.timeOrigin + expectedDisplayTime);
    video.requestVideoFrameCallback(noteDisplay);
  };
  if (getComputedStyle(video).display !== "none") video.requestVideoFrameCallback(noteDisplay);
  const track = video.srcObject.getVideoTracks()[0].clone();
  const rect = { x: 0, y: barY, width: barCount * barWidth, height: 2 };
  const pixels = new Uint8Array(4 * rect.width * rect.height);
  for await (const frame of new MediaStreamTrackProcessor({ track, maxBufferSize: 30 }).readable) {
    const [submitTime, { timestamp }] = [probe.getTime(), frame];
    if (frame.displayWidth === rect.width) {
      await frame.copyTo(pixels, { rect });
      let number = 0;
      for (let bit = 0; bit < barCount; bit++) number |= (pixels[(bit + 0.5) * barWidth] > 128) << bit;
      setTimeout(() => {
        timecode.frames.push([number, submitTime, displayTimes.get(timestamp) ?? 0]);
        displayTimes.delete(timestamp);
      }, 300);
    }
    frame.close();
  }
}

/** Returns a list that gets the number and the width of each frame that video is given, at any size. */
timecode.listFrames = (video) => {
  const { barCount, barWidth, barY } = timecode;
  const frames = [];
  const write = async (frame) => {
    const width = frame.displayWidth;
    const [scale, pixels] = [width / (barCount * barWidth), new Uint8Array(8 * width)];
    await frame.copyTo(pixels, { rect: { x: 0, y: barY * scale, width, height: 2 } });
    frame.close();
    let number = 0;
    for (let bit = 0; bit < barCount; bit++) number |= (pixels[(bit + 0.5) * barWidth * scale] > 128) << bit;
    frames.push({ number, width });
  };
  new MediaStreamTrackProcessor({ track: video.srcObject.getVideoTracks()[0].clone(), maxBufferSize: 30 }).readable.pipeTo(new WritableStream({ write }));
  return frames;
};

/** Starts to record what the attendee's page plays. */
timecode.watchPage = () => {
  probe.output.node.disconnect(probe.output.tap);
  probe.output.tap.stream.getAudioTracks()[0].stop();
  watchLoudspeaker(probe.output.node);
  watchPictures(document.querySelector("#stage video"));
};

/** Returns and forgets the records. */
timecode.takeRecords = () => ({ soundRuns: timecode.soundRuns.splice(0), frames: timecode.frames.splice(0) });
