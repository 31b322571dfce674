// The worker that keeps a session's latest encoded frames. From its one message on, it sends those and all further ones to that frame socket.

// This exceeds the time in which ICE reports a lost path.
const retentionMs = 15_000;
// Without a path a browser may stop its encoder or make no key frame on request. Only a new session ends that.
const keyFrameTimeoutMs = 20_000;
// More than this shows that the program has stopped reading.
const maxUnsentBytes = 2 << 20;
const headerBytes = 8;

/** @type {{time: number, message: Uint8Array<ArrayBuffer>}[]} */
const frames = [];
/** @type {WebSocket | undefined} */
let socket;
let requestKeyFrames = () => {};
let hasNewKeyFrame = false;
let isGenerating = false;

function sendFrames() {
  if (socket?.readyState === WebSocket.OPEN) for (const { message } of frames.splice(0)) socket.send(message);
}

/** @param {RTCEncodedAudioFrame | RTCEncodedVideoFrame} frame */
function addFrame(frame) {
  const message = new Uint8Array(headerBytes + frame.data.byteLength);
  const header = new DataView(message.buffer);
  const { synchronizationSource = 0, rtpTimestamp = frame.timestamp } = frame.getMetadata();
  header.setUint32(0, synchronizationSource);
  header.setUint32(4, rtpTimestamp);
  message.set(new Uint8Array(frame.data), headerBytes);
  const time = performance.now();
  frames.push({ time, message });
  while (!socket && time - frames[0].time > retentionMs) frames.shift();
  sendFrames();
}

/**
 * Requests one layer after the other, because in Firefox a request cancels the pending one. The program repeats one that has failed.
 * @param {any} transformer Its options are the IDs of its video layers.
 */
async function generateKeyFrames(transformer) {
  if (isGenerating) return;
  isGenerating = true;
  // An encoder without simulcast knows no layer ID.
  for (const id of transformer.options) await transformer.generateKeyFrame?.(id).catch(() => transformer.generateKeyFrame()).catch(() => {});
  isGenerating = false;
}

addEventListener("rtctransform", (/** @type {any} */ { transformer }) => {
  if (transformer.options.length > 0) requestKeyFrames = () => generateKeyFrames(transformer);
  const copier = new TransformStream({
    transform(frame, controller) {
      hasNewKeyFrame ||= frame.type === "key";
      if (frame.data.byteLength > 0) addFrame(frame);
      controller.enqueue(frame);
    },
  });
  transformer.readable.pipeThrough(copier).pipeTo(transformer.writable).catch(() => {}); // It fails when the connection closes.
});

onmessage = (/** @type {MessageEvent<{url: string, token: string}>} */ { data: { url, token } }) => {
  const reportEnd = () => postMessage(null);
  socket = Object.assign(new WebSocket(url, token), { onopen: sendFrames, onmessage: () => requestKeyFrames(), onclose: reportEnd });
  setInterval(() => {
    if (!hasNewKeyFrame || socket?.readyState !== WebSocket.OPEN || socket.bufferedAmount > maxUnsentBytes) reportEnd();
    hasNewKeyFrame = false;
  }, keyFrameTimeoutMs);
};

export {};
