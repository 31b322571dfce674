// An H.264 decoder that recovers from the failures of the browser's. It keeps the frames since the last key frame and decodes
// them again, because the next key frame of a still picture may be minutes away.

// A decoder that is this far behind drops its queue at the next key frame.
const maxBacklogMs = 1000;
// A decoder that holds a frame for this long after its last input is flushed.
const flushDelayMs = 250;
// These count the calls of checkProgress for which a decoder has had input and no output.
const stalledCheckCount = 3;
const failedCheckCount = 15;
// These exceed the longest repetition. Beyond them, recovery waits for a key frame.
const maxHistoryLength = 1200;
const maxHistoryBytes = 8 << 20;
const spsNALType = 7;

/** @typedef {import("./frame_playback.js").Frame} Frame */

/**
 * Returns the codec string for the sequence parameter set in an Annex B access unit, or "" if it has none.
 * @param {Uint8Array} data
 */
function findCodec(data) {
  for (let index = 0; index + 6 < data.length; index++) {
    if (data[index] !== 0 || data[index + 1] !== 0 || data[index + 2] !== 1 || (data[index + 3] & 0x1f) !== spsNALType) continue;
    return `avc1.${[...data.subarray(index + 4, index + 7)].map((byte) => byte.toString(16).padStart(2, "0")).join("")}`;
  }
  return "";
}

export class RecoveringVideoDecoder {
  /** Whether an error has occurred since the last output. */
  isFailing = false;
  #handleOutput;
  /** @type {VideoDecoder | undefined} */
  #decoder;
  #codec = "";
  #prefersSoftware = false;
  /** A flushed decoder accepts only a key frame. */
  #isFlushed = false;
  #flushTimer = 0;
  #idleCheckCount = 0;
  /** @type {EncodedVideoChunk[]} The chunks from the last key frame on, or none if they cannot be decoded again. */
  #history = [];
  #historyBytes = 0;
  #hasRetriedHistory = false;
  /** @type {Map<number, Frame>} The frames that await their output, by timestamp. */
  #pendingFrames = new Map();
  #lastTimestamp = 0;

  /** @param {(decoded: VideoFrame, frame: Frame) => void} handleOutput Receives each frame that is not hidden, and closes decoded. */
  constructor(handleOutput) {
    this.#handleOutput = handleOutput;
  }

  get hasPendingFrames() {
    return this.#pendingFrames.size > 0;
  }

  get isStalled() {
    return this.#idleCheckCount >= stalledCheckCount;
  }

  /** Replaces a decoder that hangs. Call it at regular intervals. */
  checkProgress() {
    if (this.hasPendingFrames && ++this.#idleCheckCount >= failedCheckCount) this.#handleError();
  }

  /** @param {Frame} frame A key frame, or the successor of the last call's. */
  decodeFrame(frame) {
    if (frame.isKey) this.#startHistory(frame);
    else if (!this.#decoder) return;
    // Timestamps are unique and increase, also within a repetition and across speakers.
    const timestamp = Math.max(Math.round(1000 * (frame.captureTime - performance.timeOrigin)), this.#lastTimestamp + 1);
    this.#lastTimestamp = timestamp;
    const chunk = new EncodedVideoChunk({ type: frame.isKey ? "key" : "delta", timestamp, data: frame.data });
    if (!frame.isHidden) this.#pendingFrames.set(timestamp, frame);
    if (frame.isKey || this.#history.length > 0) this.#history.push(chunk);
    this.#submitChunks(this.#isFlushed ? this.#history : [chunk]);
    this.#historyBytes += chunk.byteLength;
    if (this.#history.length > maxHistoryLength || this.#historyBytes > maxHistoryBytes) this.#history = [];
  }

  /** Frees the browser's decoder, and drops its frames. Decoding resumes at the next key frame. */
  releaseDecoder() {
    this.#closeDecoder();
    this.#pendingFrames.clear();
    this.#idleCheckCount = 0;
    this.isFailing = false;
  }

  /** @param {Frame} keyFrame */
  #startHistory(keyFrame) {
    const codec = findCodec(keyFrame.data) || this.#codec;
    const [oldest] = this.#pendingFrames.values();
    if (codec !== this.#codec || (oldest && keyFrame.captureTime - oldest.captureTime > maxBacklogMs)) {
      this.#closeDecoder();
      this.#pendingFrames.clear();
    }
    this.#codec = codec;
    this.#history = [];
    this.#historyBytes = 0;
    this.#hasRetriedHistory = false;
  }

  /** @param {EncodedVideoChunk[]} chunks */
  #submitChunks(chunks) {
    this.#isFlushed = false;
    clearTimeout(this.#flushTimer);
    this.#flushTimer = setTimeout(() => this.#flushHeldFrames(), flushDelayMs);
    try {
      const decoder = (this.#decoder ??= this.#createDecoder());
      for (const chunk of chunks) decoder.decode(chunk);
    } catch {
      this.#handleError();
    }
  }

  #createDecoder() {
    /** @type {VideoDecoder} */
    const decoder = new VideoDecoder({ output: (decoded) => this.#passOutput(decoded), error: () => decoder === this.#decoder && this.#handleError() });
    decoder.configure({ codec: this.#codec, optimizeForLatency: true, hardwareAcceleration: this.#prefersSoftware ? "prefer-software" : "no-preference" });
    return decoder;
  }

  #closeDecoder() {
    if (this.#decoder?.state === "configured") this.#decoder.close();
    this.#decoder = undefined;
  }

  #flushHeldFrames() {
    if (!this.hasPendingFrames || this.#history.length === 0) return;
    this.#isFlushed = true;
    this.#decoder?.flush().catch(() => {}); // The error callback has the failure.
  }

  /** Decodes the history with the other kind of decoder. If that has failed too, the next key frame starts again. */
  #handleError() {
    this.isFailing = true;
    this.#idleCheckCount = 0;
    this.#prefersSoftware = !this.#prefersSoftware;
    this.#closeDecoder();
    if (this.#hasRetriedHistory || this.#history.length === 0) return this.#pendingFrames.clear();
    this.#hasRetriedHistory = true;
    this.#submitChunks(this.#history);
  }

  /** @param {VideoFrame} decoded */
  #passOutput(decoded) {
    this.#idleCheckCount = 0;
    const frame = this.#pendingFrames.get(decoded.timestamp);
    if (frame || decoded.timestamp === this.#lastTimestamp) this.isFailing = this.#hasRetriedHistory = false;
    // A decoder may drop a frame without an error.
    for (const timestamp of this.#pendingFrames.keys()) {
      if (timestamp <= decoded.timestamp) this.#pendingFrames.delete(timestamp);
    }
    if (frame) this.#handleOutput(decoded, frame);
    else decoded.close();
  }
}
