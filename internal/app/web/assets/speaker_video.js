// Encodes a speaker's video layers in the worker.

import { frameKinds } from "./frame_playback.js";
import { getPageTime } from "./playback_clock.js";
import { copyChunk } from "./speaker_core.js";

/** @typedef {{kind: keyof import("./publisher.js").Bitrates, maxPixelCount: number, frameRate: number}} LayerFormat */

/** @type {LayerFormat[]} */
const videoLayers = [
  { kind: "main", maxPixelCount: 1920 * 1080, frameRate: 30 },
  { kind: "thumbnail", maxPixelCount: 320 * 180, frameRate: 15 },
];
const screenFrameRate = 15;
// The values of encoding.Action.
const [skipFrame, encodeKeyFrame] = [0, 2];
// A still picture is encoded again after this time. That answers key frame requests, and pushes it out of a decoder that buffers frames.
const repeatIntervalMs = 200;
const tickIntervalMs = 20;
// A picture that is read after a longer stall of the worker has an unknown capture time.
const maxStallMs = 250;
const maxQueuedFrameCount = 2;
// An encoder that takes this many frames without output looks ahead, as Firefox's libx264 does by over 40. It is then flushed after
// flushDelayMs. Each flush costs a key frame, so a camera is reduced to maxFlushedPixelCount.
const maxHeldFrameCount = 12;
const flushDelayMs = 70;
const maxFlushedPixelCount = 640 * 360;
let needsFlush = false;

/**
 * @param {number} width
 * @param {number} height
 * @returns {VideoEncoderConfig} Constrained Baseline, at level 3.1 or 4.
 */
export function getVideoEncoderConfig(width, height) {
  return { codec: width * height > 1280 * 720 ? "avc1.42e028" : "avc1.42e01f", width, height, latencyMode: "realtime", avc: { format: "annexb" } };
}

class LayerEncoder {
  #core;
  #format;
  #bitrate;
  /** @type {VideoEncoder | undefined} */
  #encoder;
  #configText = "";
  /** @type {number[]} The capture times of the frames in #encoder. */
  #heldTimes = [];
  #hasOutput = false;
  #isFlushing = false;
  #nextFrameTime = 0;
  #encodeTime = 0;
  /** Whether the encoder has failed since its last output. */
  isFailing = false;

  /**
   * @param {import("./speaker_core.js").SpeakerCore} core
   * @param {LayerFormat} format
   * @param {number} bitrate
   */
  constructor(core, format, bitrate) {
    this.#core = core;
    this.#format = format;
    this.#bitrate = bitrate;
  }

  /**
   * Encodes picture as captured now, unless the frame rate, the bit rate or the encoder's speed forbids it.
   * @param {VideoFrame} picture
   * @param {boolean} isScreen
   */
  offerPicture(picture, isScreen) {
    const now = getPageTime();
    const config = this.#selectConfig(picture, isScreen);
    const isBusy = this.#isFlushing || (this.#encoder?.encodeQueueSize ?? 0) >= maxQueuedFrameCount;
    const action = now < this.#nextFrameTime || isBusy ? skipFrame : this.#core.selectAction(frameKinds.indexOf(this.#format.kind), this.#bitrate);
    if (action === skipFrame) return;
    // Half an interval of tolerance keeps a source's jitter from costing frames.
    this.#nextFrameTime = Math.max(this.#nextFrameTime + 1000 / config.framerate, now + 500 / config.framerate);
    this.#encodeTime = now;
    const frame = new VideoFrame(picture, { timestamp: Math.round(1000 * (now - performance.timeOrigin)), duration: Math.round(1e6 / config.framerate), alpha: "discard" });
    try {
      this.#getEncoder(config).encode(frame, { keyFrame: action === encodeKeyFrame });
      this.#heldTimes.push(now);
    } catch {
      this.isFailing = true;
    }
    frame.close();
    needsFlush ||= !this.#hasOutput && this.#heldTimes.length >= maxHeldFrameCount;
  }

  /**
   * @param {VideoFrame | undefined} picture The source's latest.
   * @param {boolean} isScreen
   */
  handleTick(picture, isScreen) {
    const now = getPageTime();
    if (picture && now - this.#encodeTime >= repeatIntervalMs) this.offerPicture(picture, isScreen);
    if (!needsFlush || this.#isFlushing || this.#encoder?.state !== "configured" || now - (this.#heldTimes[0] ?? now) < flushDelayMs) return;
    this.#isFlushing = true;
    this.#encoder.flush().catch(() => {}).finally(() => (this.#isFlushing = false)); // The error callback reports a failure.
  }

  /**
   * @param {VideoFrame} picture
   * @param {boolean} isScreen
   */
  #selectConfig({ displayWidth, displayHeight }, isScreen) {
    const { maxPixelCount, frameRate } = this.#format;
    const pixelCount = Math.min(maxPixelCount, needsFlush && !isScreen ? maxFlushedPixelCount : Infinity);
    const scale = Math.min(Math.sqrt(pixelCount / (displayWidth * displayHeight)), 1);
    const [width, height] = [displayWidth, displayHeight].map((length) => Math.max(2 * Math.floor(Math.round(length * scale) / 2), 16));
    const framerate = Math.min(frameRate, isScreen ? screenFrameRate : Infinity);
    return { ...getVideoEncoderConfig(width, height), bitrate: this.#bitrate, framerate, contentHint: isScreen ? "detail" : "motion" };
  }

  /** @param {VideoEncoderConfig} config */
  #getEncoder(config) {
    const configText = JSON.stringify(config);
    if (this.#encoder?.state === "configured" && configText === this.#configText) return this.#encoder;
    this.close();
    this.#encoder = new VideoEncoder({ output: (chunk) => this.#publishChunk(chunk), error: () => (this.isFailing = true) });
    this.#encoder.configure({ ...config, hardwareAcceleration: this.isFailing ? "prefer-software" : "no-preference" });
    [this.#configText, this.#heldTimes, this.#hasOutput] = [configText, [], false];
    return this.#encoder;
  }

  /** @param {EncodedVideoChunk} chunk */
  #publishChunk(chunk) {
    const captureTime = performance.timeOrigin + chunk.timestamp / 1000;
    this.#heldTimes = this.#heldTimes.filter((time) => time > captureTime + 1);
    [this.isFailing, this.#hasOutput] = [false, true];
    if (chunk.byteLength > 0) this.#core.publishVideo(copyChunk(chunk), captureTime, frameKinds.indexOf(this.#format.kind), chunk.type === "key");
  }

  close() {
    if (this.#encoder?.state === "configured") this.#encoder.close();
  }
}

/**
 * @typedef {object} VideoInput A track, as the main thread transfers it.
 * @property {ReadableStream<VideoFrame> | MessagePort} frames A port answers each message with the current picture, or with null.
 * @property {boolean} isScreen
 */

/** Keeps the latest picture of a VideoInput. */
class PictureReader {
  /** @type {VideoFrame | undefined} */
  picture;
  #isClosed = false;
  #stopReading;
  #handlePicture;

  /**
   * @param {VideoInput} input
   * @param {(picture: VideoFrame) => void} handlePicture
   */
  constructor({ frames, isScreen }, handlePicture) {
    this.isScreen = isScreen;
    this.#handlePicture = handlePicture;
    if (frames instanceof MessagePort) {
      let isWaiting = false;
      frames.onmessage = ({ data }) => {
        isWaiting = false;
        if (data) this.#setPicture(data);
      };
      const timer = setInterval(() => {
        if (!isWaiting) frames.postMessage(null);
        isWaiting = true;
      }, 1000 / (isScreen ? screenFrameRate : videoLayers[0].frameRate));
      this.#stopReading = () => clearInterval(timer);
    } else {
      const controller = new AbortController();
      frames.pipeTo(new WritableStream({ write: (picture) => this.#setPicture(picture) }), { signal: controller.signal }).catch(() => {}); // close aborts it.
      this.#stopReading = () => controller.abort();
    }
  }

  /** @param {VideoFrame} picture */
  #setPicture(picture) {
    if (this.#isClosed) return picture.close();
    this.picture?.close();
    this.picture = picture;
    this.#handlePicture(picture);
  }

  close() {
    this.#isClosed = true;
    this.#stopReading();
    this.picture?.close();
  }
}

export class VideoPublisher {
  #layers;
  /** @type {PictureReader | undefined} */
  #reader;
  #tickTime = getPageTime();
  #timer = setInterval(() => {
    if (!this.#isStalled()) for (const layer of this.#layers) layer.handleTick(this.#reader?.picture, Boolean(this.#reader?.isScreen));
    this.#tickTime = getPageTime();
  }, tickIntervalMs);

  /**
   * @param {import("./speaker_core.js").SpeakerCore} core
   * @param {import("./publisher.js").Bitrates} bitrates
   */
  constructor(core, bitrates) {
    this.#layers = videoLayers.map((format) => new LayerEncoder(core, format, bitrates[format.kind]));
  }

  get isFailing() {
    return this.#layers.some((layer) => layer.isFailing);
  }

  #isStalled() {
    return getPageTime() - this.#tickTime > maxStallMs;
  }

  /** @param {VideoInput} input */
  setInput(input) {
    this.#reader?.close();
    this.#reader = new PictureReader(input, (picture) => {
      if (!this.#isStalled()) for (const layer of this.#layers) layer.offerPicture(picture, input.isScreen);
    });
  }

  close() {
    clearInterval(this.#timer);
    this.#reader?.close();
    for (const layer of this.#layers) layer.close();
  }
}
