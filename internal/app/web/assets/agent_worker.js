// The worker that decodes the frames of the agent on this computer. The Go package framesocket is the other end of its socket.

import { checkCodecs, frameKinds, FramePlayback } from "./frame_playback.js";
import { getPageTime } from "./playback_clock.js";

const headerBytes = 29;

/** @type {FramePlayback | undefined} */
let playback;
/** @type {WebSocket | undefined} */
let currentSocket;

/**
 * @param {ArrayBuffer} message A framesocket.frameHeader and the frame's data.
 * @returns {import("./frame_playback.js").Frame}
 */
function parseFrame(message) {
  const header = new DataView(message);
  // The age includes the time for which the message has waited, so a stall cannot delay the schedule.
  const ageMs = Date.now() - header.getFloat64(8);
  return {
    kind: frameKinds[header.getUint8(0)], channels: (1 << header.getUint8(1)) >> 1, isKey: header.getUint8(2) !== 0, isHidden: header.getUint8(3) !== 0,
    speakerId: header.getUint16(4), skippedChunkCount: header.getUint16(6),
    captureTime: getPageTime() - ageMs, playoutDelayMs: header.getFloat64(16),
    rate: header.getFloat32(24), isJump: header.getUint8(28) !== 0, data: new Uint8Array(message, headerBytes),
  };
}

/**
 * Opens a socket, and posts on port whether it is open after each change. A message on port closes it.
 * @param {{url: string, token: string, port: MessagePort}} options
 */
function openSocket({ url, token, port }) {
  const socket = (currentSocket = new WebSocket(url, token));
  socket.binaryType = "arraybuffer";
  socket.onopen = () => port.postMessage(true);
  socket.onclose = socket.onerror = () => port.postMessage(false);
  socket.onmessage = ({ data }) => playback?.addFrame(parseFrame(data));
  port.onmessage = () => {
    socket.close();
    port.close();
  };
}

/** @type {import("./frame_playback.js").LossHandler} */
function reportLoss(lostAudioCount, isPictureLost) {
  if (currentSocket?.readyState === WebSocket.OPEN) currentSocket.send(JSON.stringify({ lost_audio_count: lostAudioCount, is_picture_lost: isPictureLost }));
}

/** @param {Error} error */
function reportFailure(error) {
  postMessage({ failure: error.message });
}

onmessage = ({ data }) => {
  if (data.playback) playback = new FramePlayback(data.playback, reportLoss, reportFailure);
  if (data.socket) openSocket(data.socket);
};
checkCodecs().catch(reportFailure);
