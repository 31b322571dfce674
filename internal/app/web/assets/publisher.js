// Publishes a Capture by WHIP as audio, main video and a thumbnail.

import { sleep } from "./api.js";
import { FrameSocket, hasEncodedTransform } from "./frame_socket.js";
import { createConnection, MediaPathError, runSession, selectCodec } from "./webrtc.js";

const thumbnailWidth = 320;
// Of a smaller picture Chromium sends only the first layer, which then is the main video too.
const minSimulcastPixelCount = 480 * 270;
// A track has no event for a change of its size.
const sizePollIntervalMs = 500;
// A screen's rate follows the agent's REMB up to this factor, so that it makes up for a large key frame quickly.
const maxScreenRateFactor = 3;
// A session over loopback TCP outlasts a loss of the network. Only Chromium, which has userAgentData, is known to connect to it.
let canUseLoopback = "userAgentData" in navigator;
let usesLoopback = canUseLoopback;
// Firefox goes on encoding without a path. WebKit is not known to.
const canUseFrameSocket = !canUseLoopback && hasEncodedTransform && !navigator.vendor.startsWith("Apple");
// A session waits at most this long for the result of probeLoopback.
const probeTimeoutMs = 5000;
/** @type {Promise<void> | undefined} */
let loopbackProbe;

/** Starts to test whether a browser without a known way to outlast a loss of the network connects over loopback TCP. */
export function probeLoopback() {
  if (canUseLoopback || canUseFrameSocket) return;
  const [connection, controller] = [createConnection(), new AbortController()];
  connection.addTransceiver("audio", { direction: "recvonly" });
  loopbackProbe = runSession(connection, "/whep?transport=loopback", controller.signal, () => {
    usesLoopback = canUseLoopback = true;
    controller.abort();
  }).catch(() => {}); // Every session ends with an error.
}

/**
 * @typedef {object} Bitrates The rates in bit/s that the agent asks for.
 * @property {number} audio
 * @property {number} main
 * @property {number} thumbnail
 * @property {number} [middle] This and the next are only for the page's own encoders. 0 is no layer.
 * @property {number} [screen_thumbnail]
 */

/** @param {MediaStreamTrack} track */
function getThumbnailScale(track) {
  const { width = 1280, height = 720 } = track.getSettings();
  return width * height < minSimulcastPixelCount ? 1 : Math.max(1, width / thumbnailWidth);
}

/**
 * Runs one session, and throws when it ends.
 * @param {import("./capture.js").Capture} capture
 * @param {Bitrates} bitrates
 * @param {AbortSignal} signal
 * @param {(sessionID: string) => void} handleCreated
 * @param {(sessionID: string) => void} handleConnected
 */
export async function publishCapture(capture, bitrates, signal, handleCreated, handleConnected) {
  if (loopbackProbe) await Promise.race([loopbackProbe, sleep(probeTimeoutMs)]);
  signal.throwIfAborted();
  const connection = createConnection();
  const streams = [new MediaStream()];
  const audio = connection.addTransceiver(capture.tracks.microphone ?? "audio", { direction: "sendonly", streams, sendEncodings: [{ maxBitrate: bitrates.audio }] });
  const video = connection.addTransceiver(capture.getVideoTrack(), {
    direction: "sendonly",
    streams,
    sendEncodings: [
      { rid: "thumbnail", maxBitrate: bitrates.thumbnail, maxFramerate: 15, scaleResolutionDownBy: getThumbnailScale(capture.getVideoTrack()) },
      { rid: "main", maxBitrate: bitrates.main, maxFramerate: 30, scaleResolutionDownBy: 1 },
    ],
  });
  selectCodec(audio);
  selectCodec(video);
  const frameSocket = canUseFrameSocket ? new FrameSocket([audio.sender, video.sender]) : undefined;
  const applyTracks = async () => {
    const track = capture.getVideoTrack();
    await Promise.all([audio.sender.replaceTrack(capture.tracks.microphone ?? null), video.sender.replaceTrack(track)]);
    const parameters = video.sender.getParameters();
    parameters.encodings[0].scaleResolutionDownBy = getThumbnailScale(track);
    parameters.encodings[1].maxBitrate = (track === capture.tracks.screen ? maxScreenRateFactor : 1) * bitrates.main;
    // A lower resolution would make the browser merge the two layers into one.
    parameters.degradationPreference = "maintain-resolution";
    await video.sender.setParameters(parameters);
  };
  // Changes apply in order. One fails only if the connection has closed, and the next session repeats it.
  let pendingChange = Promise.resolve();
  const handleChange = () => (pendingChange = pendingChange.then(applyTracks).catch(() => {}));
  capture.addEventListener("change", handleChange);
  const sizeTimer = setInterval(() => {
    if (video.sender.getParameters().encodings[0]?.scaleResolutionDownBy !== getThumbnailScale(capture.getVideoTrack())) handleChange();
  }, sizePollIntervalMs);
  try {
    await runSession(connection, usesLoopback ? "/whip?transport=loopback" : "/whip", signal, (sessionID) => {
      handleChange();
      handleConnected(sessionID);
    }, frameSocket, handleCreated);
  } catch (error) {
    if (error instanceof MediaPathError) usesLoopback = canUseLoopback && !usesLoopback;
    throw error;
  } finally {
    frameSocket?.close();
    clearInterval(sizeTimer);
    capture.removeEventListener("change", handleChange);
  }
}
