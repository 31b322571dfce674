// A worker's part of playback in the page. It decodes the audio of the page's core or of the agent, passes the video on, and reports what was not played.

import { AudioBatch } from "./audio_batch.js";
import { audioConfig, checkAudioDecoder, SpeakerAudio } from "./audio_decoding.js";
import { InterpretationMix } from "./interpretation_mix.js";
import { MixerInput } from "./mixer_input.js";
import { getPageTime, PlaybackClock } from "./playback_clock.js";
import { VideoPlayback } from "./video_playback.js";

const reportIntervalMs = 200;
const talkingTimeoutMs = 700;
// An empty frame for a still picture comes at least every 2.5 s.
const videoTimeoutMs = 4000;

/** Indexed by media.Kind. */
export const frameKinds = /** @type {const} */ (["audio", "main", "thumbnail", "middle", "screen_thumbnail"]);

/**
 * @typedef {object} Frame A complete and verified frame. Audio comes up to 180 ms before it is due.
 * @property {(typeof frameKinds)[number]} kind
 * @property {number} speakerId
 * @property {number} channels Where to show video, as one bit. Bit 0 is the main video, bits 1 and 2 the active speaker at thumbnail and middle
 *   quality, and bit 3 + n the thumbnail at index n. Each channel's frames are decodable in order. For audio it is 1 from an interpreter.
 * @property {number} [tileIndex] Overrides the tile of channels.
 * @property {boolean} isKey
 * @property {boolean} isHidden The frame restores a still picture's decoder state: decode it, and do not show it.
 * @property {number} skippedChunkCount The chunks lost since this speaker's previous audio frame, which is one chunk. 0 for video.
 * @property {boolean} [isJump] The frame has no media. It says that the next ones are from another position.
 * @property {number} [rate] The speed at which the frame plays. The default is 1.
 * @property {number} captureTime That of a rewound frame is shifted, so that it is due like a live one.
 * @property {number} playoutDelayMs The time from captureTime until the frame is due.
 * @property {Uint8Array<ArrayBuffer>} data An Opus packet, or an H.264 access unit in Annex B. The receiver owns it.
 *   It is empty in a frame that only shows that a still picture is current.
 */

/**
 * @typedef {object} PlaybackInput What FramePlayer transfers to the worker.
 * @property {MessagePort} videoPort Leads to video_worker.js.
 * @property {MessagePort} port Carries OutputState to the worker, and PlaybackReport from it.
 */

/**
 * @typedef {object} OutputState
 * @property {number} latencyMs
 * @property {boolean} isAwaitingGesture The user has not turned the sound on. Like muting, that is no loss.
 * @property {boolean} isSuspended A rewind is paused or waits, so the last picture stays.
 * @property {MessagePort} [mixerPort] The input of a new mixer.
 */

/**
 * @typedef {object} PlaybackReport
 * @property {import("./player.js").Sources} sources
 * @property {number} mediaAgeMs The time since the last frame of any kind.
 * @property {import("./messages.js").MessageKey | ""} notice Why sound or picture is missing, or empty.
 */

/** @typedef {(lostAudioCount: number, isPictureLost: boolean) => void} LossHandler The parameters are those of framefeed.Feed.ReportLoss. */

/** Throws unless the browser has both decoders. */
export async function checkCodecs() {
  const results = await Promise.all([AudioDecoder.isConfigSupported(audioConfig), VideoDecoder.isConfigSupported({ codec: "avc1.42e01f" })]);
  if (!results.every(({ supported }) => supported)) throw new Error("this browser's WebCodecs lacks Opus or H.264");
}

export class FramePlayback {
  #clock = new PlaybackClock();
  #mixerInput = new MixerInput();
  #mix = new InterpretationMix();
  #batch = new AudioBatch((frame) => this.#decodeAudio(frame));
  #video;
  /** @type {Map<number, SpeakerAudio>} By speaker ID, which is negated for an interpreter. */
  #speakers = new Map();
  #isAwaitingGesture = false;
  #isAudioLate = false;
  #lastFrameTime = -Infinity;
  #jumpTime = -Infinity;
  /** The last time at which a suspended rewind kept the active speaker's picture current. */
  #holdTime = -Infinity;

  /**
   * @param {PlaybackInput} input
   * @param {LossHandler} reportLoss
   * @param {(error: Error) => void} reportFailure Called if the browser's audio decoder fails on valid input, or the video worker hangs.
   */
  constructor({ videoPort, port }, reportLoss, reportFailure) {
    this.#video = new VideoPlayback(videoPort, reportFailure, () => port.postMessage(this.#buildReport()));
    port.onmessage = (/** @type {MessageEvent<OutputState>} */ { data }) => {
      this.#clock.outputLatencyMs = data.latencyMs;
      this.#isAwaitingGesture = data.isAwaitingGesture;
      if (data.isSuspended) this.#holdPicture();
      if (data.mixerPort) this.#mixerInput.connectMixer(data.mixerPort);
    };
    /** @type {Promise<unknown> | undefined} */
    let decoderCheck;
    setInterval(() => {
      for (const speaker of this.#speakers.values()) speaker.checkProgress();
      this.#mixerInput.sendBlocks(); // A decoder may have failed within a batch.
      // A speaker's invalid packets must not move the whole audience to the servers.
      if (this.#isAudioFailing()) decoderCheck ??= checkAudioDecoder().then(() => (decoderCheck = undefined), reportFailure);
      if (this.#isAwaitingGesture) this.#mixerInput.clearFrames();
      reportLoss(this.#mixerInput.takeLostCount(), this.#video.isPictureLost);
      port.postMessage(this.#buildReport());
      this.#video.pollTiles({ outputLatencyMs: this.#clock.outputLatencyMs, isAudioLate: this.#isAudioLate });
      this.#isAudioLate = false;
    }, reportIntervalMs);
  }

  /** @param {Frame} frame */
  addFrame(frame) {
    if (frame.isJump) return this.#discardMedia(frame);
    this.#lastFrameTime = getPageTime();
    this.#clock.playoutDelayMs = frame.playoutDelayMs;
    if (frame.kind !== "audio") return this.#video.addFrame(frame);
    if (frame.data.length === 0) return;
    // The playout hands over no audio this late, so the worker lacks processor time.
    this.#isAudioLate ||= this.#lastFrameTime > this.#clock.getRenderTime(frame.captureTime);
    this.#batch.addFrame(frame);
  }

  /** @param {Frame} jump */
  #discardMedia(jump) {
    this.#batch.takeFrames();
    for (const speaker of this.#speakers.values()) speaker.closeDecoder();
    this.#speakers.clear();
    this.#mix = new InterpretationMix();
    this.#mixerInput.discardBlocks();
    this.#video.addFrame(jump);
    [this.#jumpTime, this.#holdTime] = [getPageTime(), -Infinity];
  }

  /** A picture from before the last jump still expires, since a producer may have cut it. */
  #holdPicture() {
    const [now, pictureTime] = [getPageTime(), this.#video.tiles[0]?.picture?.time ?? -Infinity];
    if (pictureTime > this.#jumpTime && (this.#holdTime > pictureTime || now - pictureTime < videoTimeoutMs)) this.#holdTime = now;
  }

  /** @param {Frame} frame */
  #decodeAudio(frame) {
    const key = frame.channels ? -frame.speakerId : frame.speakerId;
    const speaker = this.#speakers.get(key) ?? new SpeakerAudio(key, this.#clock, (block) => this.#mixBlock(block));
    this.#speakers.set(key, speaker);
    speaker.addFrame(frame, this.#mixerInput.addFrame());
  }

  /** @param {import("./audio_mixer.js").AudioBlock} block */
  #mixBlock(block) {
    if (block.speakerID < 0) this.#mix.noteInterpreter(block);
    else this.#mix.attenuateSpeaker(block);
    this.#mixerInput.queueBlock(block);
    if (!this.#speakers.get(block.speakerID)?.isDecoding) this.#mixerInput.sendBlocks();
  }

  #isAudioFailing() {
    return [...this.#speakers.values()].some((speaker) => speaker.isFailing);
  }

  /** @returns {PlaybackReport} */
  #buildReport() {
    const now = getPageTime();
    const pictures = this.#video.tiles.map(({ picture }, index) => {
      const ageMs = now - Math.max(picture?.time ?? -Infinity, index === 0 ? this.#holdTime : -Infinity);
      return picture && ageMs < videoTimeoutMs ? { ...picture, ageMs } : undefined;
    });
    const talkers = [...this.#speakers].filter(([key, { talkTime }]) => key > 0 && now - talkTime < talkingTimeoutMs);
    talkers.sort(([, left], [, right]) => right.talkTime - left.talkTime);
    const isVideoFailing = this.#video.tiles.some((tile) => tile.isFailing && now - tile.inputTime < videoTimeoutMs);
    const failure = this.#isAudioFailing() ? (isVideoFailing ? "undecodable_media" : "undecodable_sound") : isVideoFailing && "undecodable_video";
    return {
      sources: { pictures, talkingIDs: talkers.map(([speakerID]) => speakerID) },
      mediaAgeMs: now - this.#lastFrameTime,
      notice: failure || (this.#mixerInput.isLosingFrames ? "playback_overload" : ""),
    };
  }
}
