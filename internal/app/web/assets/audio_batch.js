// Collects the audio frames that arrive early, so that the decoder's and the mixer's threads wake once for several.

import { getPageTime } from "./playback_clock.js";

// A frame is decoded at least this long before it is due, which outlasts a garbage collection or a preemption of the worker.
const minLeadMs = 115;
// A frame that arrives within this time before the timeout ends the batch, which saves the timeout's wake-up.
const earlyFlushMs = 15;

export class AudioBatch {
  /** @type {import("./frame_playback.js").Frame[]} */
  #frames = [];
  #flushTime = Infinity;
  #timer = 0;
  #decodeFrame;

  /** @param {(frame: import("./frame_playback.js").Frame) => void} decodeFrame Receives the frames in their order. */
  constructor(decodeFrame) {
    this.#decodeFrame = decodeFrame;
  }

  /** @param {import("./frame_playback.js").Frame} frame */
  addFrame(frame) {
    this.#frames.push(frame);
    const flushTime = Math.min(this.#flushTime, frame.captureTime + frame.playoutDelayMs - minLeadMs);
    const delayMs = flushTime - getPageTime();
    if (delayMs <= earlyFlushMs) return this.#flushFrames();
    if (flushTime === this.#flushTime) return;
    clearTimeout(this.#timer);
    [this.#flushTime, this.#timer] = [flushTime, setTimeout(() => this.#flushFrames(), delayMs)];
  }

  /** Empties the batch, and returns its frames. */
  takeFrames() {
    clearTimeout(this.#timer);
    this.#flushTime = Infinity;
    return this.#frames.splice(0);
  }

  #flushFrames() {
    for (const frame of this.takeFrames()) this.#decodeFrame(frame);
  }
}
