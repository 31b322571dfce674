// Decodes the H.264 frames of one tile, and shows each at its time.

import { drawFrame } from "./frame_drawing.js";
import { getPageTime } from "./playback_clock.js";

// A decoder that is this far behind drops its queue at the next key frame.
const maxBacklogMs = 1000;
const spsNALType = 7;

/** @typedef {WritableStream<VideoFrame> | OffscreenCanvas} VideoTarget A track generator's input, or a canvas. */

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

/**
 * Returns a function that shows a frame on target and closes it.
 * @param {VideoTarget} target
 * @returns {(frame: VideoFrame) => void}
 */
function createRenderer(target) {
  if (target instanceof WritableStream) {
    const writer = target.getWriter();
    return (frame) => void writer.write(frame).catch(() => frame.close());
  }
  const context = target.getContext("2d", { alpha: false });
  return (frame) => drawFrame(context, frame);
}

export class TileVideo {
  /** @type {{speakerID: number, isThumbnail: boolean, time: number} | undefined} What is shown, and when it was last current. */
  picture;
  #clock;
  #renderFrame;
  /** @type {VideoDecoder | undefined} */
  #decoder;
  #codec = "";
  #channels = 0;
  /** @type {Map<number, import("./peer_core.js").PeerFrame>} The frames in the decoder that will be shown, by timestamp. */
  #pendingFrames = new Map();
  #lastTimestamp = 0;
  #shownTimestamp = 0;

  /**
   * @param {VideoTarget} target
   * @param {import("./playback_clock.js").PlaybackClock} clock
   */
  constructor(target, clock) {
    this.#renderFrame = createRenderer(target);
    this.#clock = clock;
  }

  /**
   * Decodes frame. The tile changes its channel only at a key frame.
   * @param {import("./peer_core.js").PeerFrame} frame
   */
  addFrame(frame) {
    if (frame.isKey && frame.data.length > 0) this.#prepareDecoder(frame);
    if (this.#decoder?.state !== "configured" || frame.channels !== this.#channels) return;
    if (frame.data.length === 0) {
      if (this.picture) this.picture.time = getPageTime();
      return;
    }
    // Timestamps are unique and increase, also within a repetition and across speakers.
    const timestamp = Math.max(Math.round(1000 * (frame.captureTime - performance.timeOrigin)), this.#lastTimestamp + 1);
    this.#lastTimestamp = timestamp;
    if (!frame.isHidden) this.#pendingFrames.set(timestamp, frame);
    try {
      this.#decoder.decode(new EncodedVideoChunk({ type: frame.isKey ? "key" : "delta", timestamp, data: frame.data }));
    } catch {
      this.#decoder.close(); // The frame is marked as a key frame and is none.
    }
  }

  /** @param {import("./peer_core.js").PeerFrame} keyFrame */
  #prepareDecoder(keyFrame) {
    const codec = findCodec(keyFrame.data) || this.#codec;
    const [oldest] = this.#pendingFrames.values();
    const isBehind = oldest !== undefined && keyFrame.captureTime - oldest.captureTime > maxBacklogMs;
    this.#channels = keyFrame.channels;
    if (this.#decoder?.state === "configured") {
      if (codec === this.#codec && !isBehind) return;
      this.#decoder.close();
    }
    this.#codec = codec;
    this.#pendingFrames.clear();
    if (codec === "") return;
    // An error closes the decoder, and the next key frame gets a new one.
    this.#decoder = new VideoDecoder({ output: (decoded) => this.#scheduleFrame(decoded), error: () => {} });
    this.#decoder.configure({ codec, optimizeForLatency: true });
  }

  /** @param {VideoFrame} decoded */
  #scheduleFrame(decoded) {
    const frame = this.#pendingFrames.get(decoded.timestamp);
    if (!frame) return decoded.close();
    this.#pendingFrames.delete(decoded.timestamp);
    const showFrame = () => {
      if (decoded.timestamp < this.#shownTimestamp) return decoded.close();
      this.#shownTimestamp = decoded.timestamp;
      this.picture = { speakerID: frame.speakerId, isThumbnail: frame.kind === "thumbnail", time: getPageTime() };
      this.#renderFrame(decoded);
    };
    setTimeout(showFrame, this.#clock.getSubmitTime(frame.captureTime) - getPageTime());
  }
}
