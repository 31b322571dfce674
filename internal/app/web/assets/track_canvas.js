// Draws a thumbnail's track on a canvas. A thumbnail may have a frame only every 2 s. Chromium's video element then
// presents each frame up to one such interval late, which shows a speaker under the next one's name.

import { createElement } from "./dom.js";
import { drawFrame } from "./frame_drawing.js";

/** @type {(new (options: {track: MediaStreamTrack}) => {readable: ReadableStream<VideoFrame>}) | undefined} */
const TrackProcessor = /** @type {any} */ (globalThis).MediaStreamTrackProcessor;

/**
 * Replaces element by a canvas, and returns a function that draws a track on that until the track ends. In a browser that
 * cannot read a track's frames, it only returns undefined.
 * @param {HTMLElement} element
 */
export function createTrackCanvas(element) {
  if (!TrackProcessor) return undefined;
  const canvas = createElement("canvas", "");
  const context = canvas.getContext("2d", { alpha: false });
  element.replaceWith(canvas);
  return (/** @type {MediaStreamTrack} */ track) => {
    const sink = new WritableStream({ write: (frame) => drawFrame(context, frame) });
    new TrackProcessor({ track }).readable.pipeTo(sink).catch(() => {}); // The next session has a new track.
  };
}
