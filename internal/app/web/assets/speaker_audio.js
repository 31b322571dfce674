// Encodes a speaker's sound in the worker.

import { getPageTime } from "./playback_clock.js";
import { copyChunk } from "./speaker_core.js";

const sampleRate = 48_000;
const blockDurationMs = 20;
const silentLevel = 127;

/**
 * @param {number} bitrate
 * @returns {AudioEncoderConfig}
 */
export function getAudioEncoderConfig(bitrate) {
  return { codec: "opus", sampleRate, numberOfChannels: 1, bitrate, opus: { frameDuration: 1000 * blockDurationMs } };
}

/**
 * Returns the root mean square in -dBov, as RFC 6464 defines it.
 * @param {Float32Array} samples
 */
function measureLevel(samples) {
  const power = samples.reduce((sum, sample) => sum + sample * sample, 0) / samples.length;
  return Math.min(Math.max(Math.round(-10 * Math.log10(power)), 0), silentLevel);
}

export class AudioPublisher {
  #core;
  #bitrate;
  #startTime = getPageTime();
  /** @type {AudioEncoder | undefined} */
  #encoder;
  #blockCount = 0;
  /** @type {{latestTime: number, positionMs: number, level: number}[]} The blocks in #encoder. Browsers disagree on output timestamps. */
  #pendingBlocks = [];
  /** Whether the encoder has failed since its last output. */
  isFailing = false;

  /**
   * @param {import("./speaker_core.js").SpeakerCore} core
   * @param {number} bitrate
   */
  constructor(core, bitrate) {
    this.#core = core;
    this.#bitrate = bitrate;
  }

  /** @param {import("./audio_capture.js").CapturedBlock} block */
  addBlock({ samples, wallTime }) {
    // The age includes the time for which the block has waited, so a stall cannot move it past a producer's command.
    const latestTime = getPageTime() - Math.max(Date.now() - wallTime, 0) - blockDurationMs;
    if (latestTime < this.#startTime) return;
    if (this.#encoder?.state !== "configured") {
      this.#encoder = new AudioEncoder({ output: (chunk) => this.#publishChunk(chunk), error: () => (this.isFailing = true) });
      this.#encoder.configure(getAudioEncoderConfig(this.#bitrate));
      this.#pendingBlocks = [];
    }
    const positionMs = blockDurationMs * this.#blockCount++;
    this.#pendingBlocks.push({ latestTime, positionMs, level: measureLevel(samples) });
    const audio = new AudioData({ format: "f32-planar", sampleRate, numberOfChannels: 1, numberOfFrames: samples.length, timestamp: 1000 * positionMs, data: samples });
    this.#encoder.encode(audio);
    audio.close();
  }

  /** @param {EncodedAudioChunk} chunk */
  #publishChunk(chunk) {
    this.isFailing = false;
    const block = this.#pendingBlocks.shift();
    if (block) this.#core.publishAudio(copyChunk(chunk), block.latestTime, block.positionMs, block.level);
  }

  close() {
    if (this.#encoder?.state === "configured") this.#encoder.close();
  }
}
