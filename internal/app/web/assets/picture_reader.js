// Receives and dates a track's pictures in the worker. The other end is in picture_server.js.

import { getPageTime } from "./playback_clock.js";

// A longer delay of an answer or a picture is a stall. For drainDurationMs after it, newer pictures can still wait in the browser's queues.
const maxDelayMs = 250;
const drainDurationMs = 500;
// A camera has stopped after this time without a picture. Stalls do not count.
const stopTimeoutMs = 3000;
// The least delay is taken over this many pictures, which is more than the browser's queues hold.
const delayWindowCount = 64;

/**
 * @typedef {object} DatedPicture
 * @property {VideoFrame} picture
 * @property {number} captureTime
 * @property {number} sourceTime The source showed picture at some time from this to captureTime.
 */

export class PictureReader {
  /** @type {DatedPicture | undefined} The latest picture of a still source. A camera's is not kept, so it is never repeated. */
  #still;
  /** @type {number[]} The arrival time minus the timestamp of the latest pictures, in milliseconds. */
  #offsets = [];
  #timestamp = Infinity;
  #answerTime = getPageTime();
  /** @type {{startTime: number, drainEndTime: number}[]} */
  #stalls = [];
  #silenceMs = 0;
  #isPolling = false;
  #isClosed = false;
  #input;
  #timer;
  #handlePicture;

  /**
   * @param {import("./picture_server.js").VideoInput} input
   * @param {number} pollRate In 1/s.
   * @param {(dated: DatedPicture) => void} handlePicture Must not keep the picture.
   */
  constructor(input, pollRate, handlePicture) {
    this.#input = input;
    this.#handlePicture = handlePicture;
    input.port.onmessage = (/** @type {MessageEvent<VideoFrame | null>} */ { data }) => this.#handleAnswer(data);
    this.#sendRequest("read");
    this.#timer = setInterval(() => {
      if (!this.#isPolling) this.#sendRequest("poll");
      this.#isPolling = true;
    }, 1000 / pollRate);
  }

  get isFile() {
    return this.#input.isFile === true;
  }

  get isStopped() {
    return !this.#input.isStill && this.#silenceMs > stopTimeoutMs;
  }

  /** @returns {DatedPicture | undefined} The picture of a still source, as captured now. */
  getRepetition() {
    const now = getPageTime();
    this.#detectStall(this.#answerTime, now);
    return this.#still && { picture: this.#still.picture, captureTime: now, sourceTime: Math.max(this.#still.sourceTime, this.#getDrainedTime(now)) };
  }

  /** @param {import("./picture_server.js").PictureRequest} request */
  #sendRequest(request) {
    this.#input.port.postMessage(request);
  }

  /**
   * Reports whether the delay from startTime is a stall, and records it.
   * @param {number} startTime
   * @param {number} now
   */
  #detectStall(startTime, now) {
    if (now - startTime <= maxDelayMs) return false;
    this.#stalls = [...this.#stalls.filter(({ drainEndTime }) => now < drainEndTime), { startTime, drainEndTime: now + drainDurationMs }];
    return true;
  }

  /**
   * Returns the time up to which the source's pictures have arrived.
   * @param {number} now
   */
  #getDrainedTime(now) {
    return Math.min(now, ...this.#stalls.filter(({ drainEndTime }) => now < drainEndTime).map(({ startTime }) => startTime));
  }

  /** @param {VideoFrame | null} picture */
  #handleAnswer(picture) {
    if (this.#isClosed) return picture?.close();
    const now = getPageTime();
    if (!this.#detectStall(this.#answerTime, now)) this.#silenceMs += now - this.#answerTime;
    this.#answerTime = now;
    if (!picture) {
      this.#isPolling = false;
      return;
    }
    this.#sendRequest("read");
    this.#silenceMs = 0;
    this.#still?.picture.close();
    const dated = this.#datePicture(picture, now);
    if (this.#input.isStill) this.#still = dated;
    this.#handlePicture(dated);
    if (!this.#input.isStill) picture.close();
  }

  /**
   * Adds the least recent delay to the picture's timestamp. A timestamp that does not follow an earlier one tells nothing.
   * @param {VideoFrame} picture
   * @param {number} now
   * @returns {DatedPicture}
   */
  #datePicture(picture, now) {
    const [timestampMs, isFirst] = [picture.timestamp / 1000, picture.timestamp <= this.#timestamp];
    this.#timestamp = picture.timestamp;
    this.#offsets = [...(isFirst ? [] : this.#offsets.slice(1 - delayWindowCount)), now - timestampMs];
    const captureTime = timestampMs + Math.min(...this.#offsets);
    this.#detectStall(captureTime, now);
    return { picture, captureTime, sourceTime: isFirst ? Math.min(this.#getDrainedTime(now), captureTime) : captureTime };
  }

  close() {
    this.#isClosed = true;
    clearInterval(this.#timer);
    this.#sendRequest("close");
    this.#still?.picture.close();
  }
}
