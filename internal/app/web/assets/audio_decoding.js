// Decodes one speaker's Opus packets for the mixer, and conceals lost ones.

import { countJoinablePackets, getFrameDurationMs, getPacketDurationMs, joinPackets } from "./opus_packets.js";
import { getPageTime } from "./playback_clock.js";
import { TimeStretcher } from "./time_stretch.js";

export const audioConfig = { codec: "opus", sampleRate: 48_000, numberOfChannels: 2 };
const maxConcealedMs = 100;
// A packet that is missing this long before its render time is concealed.
const concealmentLeadMs = 12;
const talkingAmplitude = 0.01;
// A decoder with input and no output for this many calls of checkProgress has failed.
const maxIdleCheckCount = 5;
// A speaker's audio is failing after this many errors without a decoded packet, until failureTimeoutMs after the last.
const maxErrorCount = 3;
const failureTimeoutMs = 2000;
const silentPacket = Uint8Array.of(0xf8, 0xff, 0xfe);

/** Throws unless the browser decodes a valid packet within failureTimeoutMs. */
export async function checkAudioDecoder() {
  /** @type {AudioDecoder | undefined} */
  let decoder;
  try {
    await new Promise((resolve, reject) => {
      setTimeout(reject, failureTimeoutMs);
      decoder = new AudioDecoder({ output: (audio) => resolve(audio.close()), error: reject });
      decoder.configure(audioConfig);
      decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: 0, data: silentPacket }));
    });
  } catch (cause) {
    throw new Error("this browser's audio decoder fails", { cause });
  } finally {
    if (decoder?.state === "configured") decoder.close();
  }
}

/** @typedef {{data: Uint8Array, captureTime: number, frameID: number, rate: number}} AudioPacket */

export class SpeakerAudio {
  /** The page time of the last audible block. */
  talkTime = -Infinity;
  #speakerID;
  #clock;
  #handleBlock;
  /** @type {AudioDecoder | undefined} */
  #decoder;
  /** @type {AudioPacket[]} Those of the current task. */
  #queuedPackets = [];
  /** @type {AudioPacket[][]} The packets of each chunk in the decoder. Browsers disagree on output timestamps. */
  #pendingChunks = [];
  #idleCheckCount = 0;
  #errorCount = 0;
  #errorTime = -Infinity;
  #lastTOC = 0;
  #rate = 1;
  /** @type {TimeStretcher | undefined} Exists while the decoded packets have a rate above 1. */
  #stretcher;
  #nextCaptureTime = -Infinity;
  #concealedMs = maxConcealedMs;
  #concealmentTimer = 0;

  /**
   * @param {number} speakerID
   * @param {import("./playback_clock.js").PlaybackClock} clock
   * @param {(block: import("./audio_mixer.js").AudioBlock) => void} handleBlock
   */
  constructor(speakerID, clock, handleBlock) {
    this.#speakerID = speakerID;
    this.#clock = clock;
    this.#handleBlock = handleBlock;
  }

  get isFailing() {
    return this.#errorCount >= maxErrorCount && getPageTime() - this.#errorTime < failureTimeoutMs;
  }

  get isDecoding() {
    return this.#pendingChunks.length > 0;
  }

  /** Replaces a decoder that hangs. Call it at regular intervals. */
  checkProgress() {
    if (this.isDecoding && ++this.#idleCheckCount >= maxIdleCheckCount) this.#handleError();
  }

  /** Discards the decoder with its packets. The next packet gets a new one. */
  closeDecoder() {
    if (this.#decoder?.state === "configured") this.#decoder.close();
    this.#decoder = undefined;
    [this.#queuedPackets, this.#pendingChunks] = [[], []];
    this.#idleCheckCount = 0;
    clearTimeout(this.#concealmentTimer);
  }

  #handleError() {
    this.closeDecoder();
    this.#errorCount++;
    this.#errorTime = getPageTime();
  }

  #createDecoder() {
    /** @type {AudioDecoder} */
    const decoder = new AudioDecoder({ output: (audio) => this.#handleOutput(audio), error: () => decoder === this.#decoder && this.#handleError() });
    decoder.configure(audioConfig);
    return decoder;
  }

  /**
   * @param {Pick<import("./frame_playback.js").Frame, "data" | "captureTime" | "skippedChunkCount" | "rate">} frame Its data is not empty.
   * @param {number} frameID
   */
  addFrame({ data, captureTime, skippedChunkCount, rate = 1 }, frameID) {
    const toleranceMs = getFrameDurationMs(this.#lastTOC) / this.#rate / 2;
    const isConcealed = this.#concealedMs > 0 && captureTime < this.#nextCaptureTime - toleranceMs;
    if (isConcealed) return;
    while (skippedChunkCount > 0 && this.#concealedMs < maxConcealedMs && this.#nextCaptureTime < captureTime - toleranceMs) {
      this.#concealFrame();
    }
    [this.#lastTOC, this.#rate] = [data[0], rate];
    this.#concealedMs = 0;
    this.#queuePacket(data, captureTime, frameID);
  }

  /** A frame of length 0 makes the decoder extrapolate. An empty chunk would close it. */
  #concealFrame() {
    this.#concealedMs += getFrameDurationMs(this.#lastTOC);
    this.#queuePacket(Uint8Array.of(this.#lastTOC & 0xfc), this.#nextCaptureTime, 0);
  }

  /**
   * @param {Uint8Array} packet
   * @param {number} captureTime
   * @param {number} frameID
   */
  #queuePacket(packet, captureTime, frameID) {
    if (this.#queuedPackets.push({ data: packet, captureTime, frameID, rate: this.#rate }) === 1) queueMicrotask(() => this.#submitPackets());
    this.#nextCaptureTime = captureTime + getPacketDurationMs(packet) / this.#rate;
  }

  /** Decodes the queued packets with as few calls as possible, since each is a round trip to another thread. */
  #submitPackets() {
    try {
      while (this.#queuedPackets.length > 0) {
        const packets = this.#queuedPackets.splice(0, countJoinablePackets(this.#queuedPackets.map(({ data }) => data)));
        this.#decoder ??= this.#createDecoder();
        this.#pendingChunks.push(packets);
        this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: Math.round(1000 * packets[0].captureTime), data: joinPackets(packets.map(({ data }) => data)) }));
      }
    } catch {
      return this.#handleError();
    }
    clearTimeout(this.#concealmentTimer);
    if (this.#concealedMs >= maxConcealedMs || !this.#decoder) return;
    const delayMs = this.#clock.getRenderTime(this.#nextCaptureTime) - concealmentLeadMs - getPageTime();
    this.#concealmentTimer = setTimeout(() => this.#concealFrame(), delayMs);
  }

  /** @param {AudioData} audio */
  #handleOutput(audio) {
    const channels = [0, 1].map((channel) => {
      const samples = new Float32Array(audio.numberOfFrames);
      audio.copyTo(samples, { planeIndex: Math.min(channel, audio.numberOfChannels - 1), format: "f32-planar" });
      return samples;
    });
    audio.close();
    this.#idleCheckCount = 0;
    const packets = this.#pendingChunks[0] ?? [];
    const frameCount = channels[0].length / packets.length;
    for (let index = 0; packets.length > 0; index += frameCount) {
      const [packet] = packets.splice(0, 1);
      if (packets.length === 0) this.#pendingChunks.shift();
      this.#sendBlock(packet, channels.map((samples) => samples.subarray(index, index + frameCount)));
    }
  }

  /**
   * @param {AudioPacket} packet
   * @param {Float32Array[]} decoded
   */
  #sendBlock({ captureTime, frameID, rate }, decoded) {
    this.#stretcher = rate > 1 ? (this.#stretcher ?? new TimeStretcher()) : undefined;
    const channels = this.#stretcher?.shortenBlock(decoded, rate) ?? decoded;
    if (frameID) this.#errorCount = 0;
    const isSilent = channels.every((samples) => samples.every((sample) => Math.abs(sample) < talkingAmplitude));
    const sendTime = getPageTime();
    if (!isSilent) this.talkTime = sendTime;
    const renderTime = this.#clock.getRenderTime(captureTime);
    this.#handleBlock({ speakerID: this.#speakerID, frameID, channels, isSilent, renderTime, sendTime, wallTime: Date.now() });
  }
}
