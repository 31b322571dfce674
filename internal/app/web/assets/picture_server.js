// Reads a video track on the main thread for a PictureReader in the worker.
//
// Chromium stops a device's frames while two of them are open. Transferring a track's stream, or cancelling it during a read, can
// leave a frame open that no script can close. So each frame is transferred by itself, and only on request.

import { createElement } from "./dom.js";

// The width and height in pixels of the sample by which two frames are compared.
const sampleWidth = 24;

/**
 * @typedef {"read" | "poll" | "close"} PictureRequest "read" is answered with the track's next picture. "poll" is answered with null at once.
 *   A browser that cannot read a track's frames answers "poll" with the current picture first, and ignores "read".
 */

/**
 * @typedef {{port: MessagePort, isStill: boolean, isFile?: boolean}} VideoInput With isStill, the track's last picture holds until it delivers another.
 *   With isFile, the screen is a video file, which needs frames more than pixels.
 */

/** @type {(new (options: {track: MediaStreamTrack}) => {readable: ReadableStream<VideoFrame>}) | undefined} */
const TrackProcessor = /** @type {any} */ (globalThis).MediaStreamTrackProcessor;

/**
 * @param {MediaStreamTrack} track
 * @param {MessagePort} port
 * @param {NonNullable<typeof TrackProcessor>} Processor
 * @returns {(request: PictureRequest) => void}
 */
function createFrameHandler(track, port, Processor) {
  /** @type {ReadableStreamDefaultReader<VideoFrame> | undefined} */
  let reader;
  let pendingRead = Promise.resolve();
  let isClosed = false;
  return (request) => {
    if (request === "close") {
      isClosed = true;
      void pendingRead.then(() => reader?.cancel());
    } else if (request === "read" && track.readyState === "live") {
      reader ??= new Processor({ track }).readable.getReader();
      pendingRead = reader.read().then(({ value: picture }) => (picture && !isClosed ? port.postMessage(picture, [picture]) : picture?.close()));
    }
  };
}

/**
 * Returns a function that reports whether video has had a new frame since the last call. A hidden tab gets few frame callbacks
 * or none, so a sample of the pixels decides without one.
 * @param {HTMLVideoElement} video
 */
function createFrameDetector(video) {
  const context = new OffscreenCanvas(sampleWidth, sampleWidth).getContext("2d", { willReadFrequently: true });
  let hasCallback = false;
  let previousSample = "";
  const handleFrame = () => {
    hasCallback = true;
    video.requestVideoFrameCallback?.(handleFrame);
  };
  handleFrame();
  return () => {
    if (hasCallback || !context) {
      hasCallback = false;
      return true;
    }
    context.imageSmoothingEnabled = false; // A camera's noise tells its frames apart.
    context.drawImage(video, 0, 0, sampleWidth, sampleWidth);
    const sample = context.getImageData(0, 0, sampleWidth, sampleWidth).data.join();
    const isNew = sample !== previousSample;
    previousSample = sample;
    return isNew;
  };
}

/**
 * @param {MediaStreamTrack} track
 * @param {MessagePort} port
 * @param {boolean} isStill
 * @returns {(request: PictureRequest) => void}
 */
function createElementHandler(track, port, isStill) {
  const video = Object.assign(createElement("video", ""), { muted: true, playsInline: true, srcObject: new MediaStream([track]) });
  video.play().catch(() => {}); // The track has ended.
  const hasNewFrame = isStill ? () => true : createFrameDetector(video);
  return (request) => {
    if (request === "close") video.pause();
    if (request !== "poll" || track.readyState !== "live" || !hasNewFrame()) return;
    try {
      const picture = new VideoFrame(video, { timestamp: 0 });
      port.postMessage(picture, [picture]);
    } catch {} // The element has no picture yet.
  };
}

/**
 * The worker times the requests, since a hidden tab's own timers are slow.
 * @param {MediaStreamTrack} track
 * @param {boolean} isStill
 * @returns {VideoInput}
 */
export function servePictures(track, isStill) {
  const { port1: port, port2: workerPort } = new MessageChannel();
  const handleRequest = TrackProcessor ? createFrameHandler(track, port, TrackProcessor) : createElementHandler(track, port, isStill);
  port.onmessage = (/** @type {MessageEvent<PictureRequest>} */ { data: request }) => {
    handleRequest(request);
    if (request === "poll") port.postMessage(null);
    if (request === "close") port.onmessage = null;
  };
  return { port: workerPort, isStill };
}
