// Encodes a speaker's video layers in the worker.

import { getCameraHeight } from "./camera_height.js";
import { frameKinds } from "./frame_playback.js";
import { PictureReader } from "./picture_reader.js";
import { getPageTime } from "./playback_clock.js";
import { copyChunk } from "./speaker_core.js";

/**
 * @typedef {object} LayerFormat
 * @property {keyof import("./publisher.js").Bitrates} kind
 * @property {(keyof Sources)[]} sourceNames The layer shows the first of these that exists and has not stopped.
 * @property {number} maxPixelCount
 * @property {number} [maxScreenPixelCount] Replaces maxPixelCount for a screen, whose text needs pixels more than frames.
 * @property {number} frameRate
 */

/** @type {LayerFormat[]} */
const videoLayers = [
  { kind: "main", sourceNames: ["screen", "camera", "nameCard"], maxPixelCount: 1920 * 1080, frameRate: 30 },
  { kind: "middle", sourceNames: ["screen", "camera", "nameCard"], maxPixelCount: 640 * 360, maxScreenPixelCount: 1280 * 720, frameRate: 30 },
  { kind: "thumbnail", sourceNames: ["camera", "nameCard"], maxPixelCount: 320 * 180, frameRate: 15 },
  { kind: "screen_thumbnail", sourceNames: ["screen"], maxPixelCount: 640 * 360, frameRate: 5 },
];
const screenFrameRate = 15;
// The values of encoding.Action.
const [skipFrame, encodeKeyFrame, encodeOverlappingKeyFrame, encodeInterleavedFrame] = [0, 2, 3, 4];
// A still picture is encoded again after this time. That answers key frame requests, and pushes it out of a decoder that buffers frames.
const repeatIntervalMs = 200;
const tickIntervalMs = 20;
const maxQueuedFrameCount = 2;
// An encoder that takes this many frames without output looks ahead, as Firefox's libx264 does by over 40. It is then flushed after
// flushDelayMs. Each flush costs a key frame, so a camera is reduced to maxFlushedPixelCount.
const maxHeldFrameCount = 12;
const flushDelayMs = 70;
const maxFlushedPixelCount = 640 * 360;
let needsFlush = false;

/** @param {number} bitrate */
const getMaxFilePixelCount = (bitrate) => (getCameraHeight(bitrate) ** 2 * 16) / 9;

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
  /** @type {VideoEncoder | undefined} It was #encoder before the last overlapping key frame, and continues the picture while that is sent. */
  #previousEncoder;
  /** The number of frames that #encoder has published since it replaced #previousEncoder. */
  #publishedCount = 0;
  #configText = "";
  /** @type {{timestamp: number, captureTime: number, sourceTime: number, isPresenting: boolean, encoder: VideoEncoder}[]} The frames in the encoders. */
  #heldFrames = [];
  #hasOutput = false;
  #isFlushing = false;
  #nextFrameTime = 0;
  #encodeTime = 0;
  #captureTime = 0;
  /** Whether the encoder has failed since its last output. */
  isFailing = false;
  /** The share of the full bit rate and pixel count to use. */
  qualityShare = 1;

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

  /** @param {Sources} sources */
  selectSource(sources) {
    return this.#format.sourceNames.map((name) => sources[name]).find((source) => source && !source.isStopped);
  }

  /**
   * Encodes a picture of the selected source, unless the frame rate, the bit rate or the encoder's speed forbids it.
   * @param {Sources} sources
   * @param {DatedPicture} dated
   */
  offerPicture(sources, { picture, captureTime, sourceTime }) {
    const [now, source] = [getPageTime(), this.selectSource(sources)];
    // A picture can be older than the repetition of its predecessor. It then waits for its own repetition.
    if (captureTime < this.#captureTime + 1) return;
    const config = this.#selectConfig(picture, source === sources.screen && !source?.isFile, source?.isFile ? getMaxFilePixelCount(this.#bitrate) : Infinity);
    const isBusy = this.#isFlushing || (this.#encoder?.encodeQueueSize ?? 0) >= maxQueuedFrameCount;
    const action = now < this.#nextFrameTime || isBusy ? skipFrame : this.#core.selectAction(frameKinds.indexOf(this.#format.kind), config.bitrate, captureTime);
    if (action === skipFrame) return;
    // Half an interval of tolerance keeps a source's jitter from costing frames.
    this.#nextFrameTime = Math.max(this.#nextFrameTime + 1000 / config.framerate, now + 500 / config.framerate);
    [this.#encodeTime, this.#captureTime] = [now, captureTime];
    const frame = new VideoFrame(picture, { timestamp: Math.round(1000 * (captureTime - performance.timeOrigin)), duration: Math.round(1e6 / config.framerate), alpha: "discard" });
    try {
      const encoder = this.#selectEncoder(config, action);
      encoder?.encode(frame, { keyFrame: action === encodeKeyFrame || action === encodeOverlappingKeyFrame });
      if (encoder) this.#heldFrames.push({ timestamp: frame.timestamp, captureTime, sourceTime, isPresenting: sources.screen !== undefined, encoder });
    } catch {
      this.isFailing = true;
    }
    frame.close();
    needsFlush ||= !this.#hasOutput && this.#heldFrames.length >= maxHeldFrameCount;
  }

  /** @param {Sources} sources */
  handleTick(sources) {
    const now = getPageTime();
    const repetition = now - this.#encodeTime >= repeatIntervalMs && this.selectSource(sources)?.getRepetition();
    if (repetition) this.offerPicture(sources, repetition);
    if (!needsFlush || this.#isFlushing || this.#encoder?.state !== "configured" || now - (this.#heldFrames[0]?.captureTime ?? now) < flushDelayMs) return;
    this.#isFlushing = true;
    this.#encoder.flush().catch(() => {}).finally(() => (this.#isFlushing = false)); // The error callback reports a failure.
  }

  /**
   * @param {VideoFrame} picture
   * @param {boolean} isScreen
   * @param {number} maxSourcePixelCount
   */
  #selectConfig({ displayWidth, displayHeight }, isScreen, maxSourcePixelCount) {
    const { kind, maxPixelCount, maxScreenPixelCount = maxPixelCount, frameRate } = this.#format;
    const share = kind === "main" ? this.qualityShare : 1;
    const pixelCount = share * Math.min(displayWidth * displayHeight, maxSourcePixelCount, isScreen ? maxScreenPixelCount : maxPixelCount, needsFlush && !isScreen ? maxFlushedPixelCount : Infinity);
    const scale = Math.sqrt(pixelCount / (displayWidth * displayHeight));
    const [width, height] = [displayWidth, displayHeight].map((length) => Math.max(2 * Math.floor(Math.round(length * scale) / 2), 16));
    const framerate = Math.min(frameRate, isScreen ? screenFrameRate : Infinity);
    return { ...getVideoEncoderConfig(width, height), bitrate: Math.round(share * this.#bitrate), framerate, contentHint: isScreen ? "detail" : "motion" };
  }

  /**
   * Returns the encoder for action, or nothing if the picture is skipped.
   * @param {VideoEncoderConfig} config
   * @param {number} action
   */
  #selectEncoder(config, action) {
    const configText = JSON.stringify(config);
    const previous = this.#previousEncoder?.state === "configured" ? this.#previousEncoder : undefined;
    if (this.#encoder?.state !== "configured" || configText !== this.#configText) {
      this.close();
      [this.#configText, this.#heldFrames, this.#hasOutput] = [configText, [], false];
      this.#encoder = this.#createEncoder(config);
    } else if (action === encodeInterleavedFrame) {
      return this.#publishedCount === 1 ? previous : undefined;
    } else if (action === encodeOverlappingKeyFrame && this.#publishedCount > 0 && !needsFlush) {
      [this.#encoder, this.#previousEncoder, this.#publishedCount] = [previous ?? this.#createEncoder(config), this.#encoder, 0];
      this.#heldFrames = this.#heldFrames.filter(({ encoder }) => encoder !== previous);
    }
    return this.#encoder;
  }

  /** @param {VideoEncoderConfig} config */
  #createEncoder(config) {
    /** @type {VideoEncoder} */
    const encoder = new VideoEncoder({ output: (chunk) => this.#publishChunk(chunk, encoder), error: () => (this.isFailing = true) });
    encoder.configure({ ...config, hardwareAcceleration: this.isFailing ? "prefer-software" : "no-preference" });
    return encoder;
  }

  /**
   * @param {EncodedVideoChunk} chunk
   * @param {VideoEncoder} encoder
   */
  #publishChunk(chunk, encoder) {
    const { captureTime, sourceTime = 0, isPresenting = false } = this.#heldFrames.find(({ timestamp }) => timestamp === chunk.timestamp) ?? {};
    // An encoder may drop frames.
    this.#heldFrames = this.#heldFrames.filter((held) => held.encoder !== encoder || held.timestamp > chunk.timestamp);
    [this.isFailing, this.#hasOutput] = [!captureTime, true];
    const [isKey, isCurrent] = [chunk.type === "key", encoder === this.#encoder];
    // The current encoder's frames are decodable from its key frame on, and the previous encoder's until the frame after that.
    const isDecodable = isCurrent ? isKey || this.#publishedCount > 0 : this.#publishedCount <= 1;
    if (!captureTime || chunk.byteLength === 0 || !isDecodable) return;
    if (isCurrent) this.#publishedCount++;
    this.#core.publishVideo(copyChunk(chunk), captureTime, frameKinds.indexOf(this.#format.kind), isKey, isPresenting, !isCurrent && this.#publishedCount > 0, sourceTime);
  }

  close() {
    for (const encoder of [this.#encoder, this.#previousEncoder]) if (encoder?.state === "configured") encoder.close();
  }
}

/** @typedef {import("./picture_reader.js").DatedPicture} DatedPicture */
/** @typedef {"camera" | "screen" | "nameCard"} SourceName */
/** @typedef {Partial<Record<SourceName, import("./picture_server.js").VideoInput | null>>} VideoChange Each property replaces a source, or with null removes it. */
/** @typedef {Partial<Record<SourceName, PictureReader>>} Sources */

export class VideoPublisher {
  #core;
  #layers;
  /** @type {Sources} */
  #sources = {};
  #timer = setInterval(() => {
    for (const layer of this.#layers) layer.handleTick(this.#sources);
    this.#core.publishDueVideo();
  }, tickIntervalMs);

  /**
   * @param {import("./speaker_core.js").SpeakerCore} core
   * @param {import("./publisher.js").Bitrates} bitrates
   */
  constructor(core, bitrates) {
    this.#core = core;
    this.#layers = videoLayers.flatMap((format) => {
      const bitrate = bitrates[format.kind];
      return bitrate ? [new LayerEncoder(core, format, bitrate)] : [];
    });
  }

  get isFailing() {
    return this.#layers.some((layer) => layer.isFailing);
  }

  get isCameraStopped() {
    return this.#sources.camera?.isStopped ?? false;
  }

  /** @param {number} share */
  setQualityShare(share) {
    for (const layer of this.#layers) layer.qualityShare = share;
  }

  /** @param {VideoChange} change */
  changeSources(change) {
    for (const name of /** @type {const} */ (["camera", "screen", "nameCard"])) {
      const input = change[name];
      if (input === undefined) continue;
      this.#sources[name]?.close();
      const pollRate = name === "camera" || input?.isFile ? videoLayers[0].frameRate : screenFrameRate;
      this.#sources[name] = input ? new PictureReader(input, pollRate, (dated) => this.#handlePicture(name, dated)) : undefined;
    }
  }

  /**
   * @param {SourceName} name
   * @param {DatedPicture} dated
   */
  #handlePicture(name, dated) {
    const sources = this.#sources;
    for (const layer of this.#layers) if (layer.selectSource(sources) === sources[name]) layer.offerPicture(sources, dated);
  }

  close() {
    clearInterval(this.#timer);
    this.changeSources({ camera: null, screen: null, nameCard: null });
    for (const layer of this.#layers) layer.close();
  }
}
