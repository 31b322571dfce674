// The worker that runs the speaker core with its encoders, decoders and spool. None depends on the main thread's timers.

import { FramePlayback } from "./frame_playback.js";
import { AudioPublisher, getAudioEncoderConfig } from "./speaker_audio.js";
import { runSpeakerWorker, startSpeakerCore } from "./speaker_core.js";
import { getVideoEncoderConfig, VideoPublisher } from "./speaker_video.js";
import { SpoolDirectory } from "./spool_directory.js";
import { SpoolLock } from "./spool_lock.js";

const statusIntervalMs = 100;

/**
 * @typedef {object} SpeakerStart The second message to the worker. The first is as for peer_worker.js.
 * @property {string} config
 * @property {string} token
 * @property {string} spoolName
 * @property {number} tileCount
 * @property {import("./publisher.js").Bitrates} bitrates
 * @property {MessagePort} audioPort Carries each CapturedBlock.
 * @property {import("./frame_playback.js").PlaybackInput} playback
 */

/**
 * @typedef {object} SpeakerCommand A later message to the worker.
 * @property {string} [sessionID] Starts to publish, or stops if it is empty.
 * @property {import("./speaker_video.js").VideoChange} [video]
 * @property {string} [config]
 * @property {boolean} [isMicrophoneOff]
 */

/** @typedef {import("./peer_worker.js").WorkerEvent & {speakerStatus?: import("./speaker_core.js").SpeakerCoreStatus}} SpeakerEvent */

/** @type {import("./speaker_view.js").SpeakerState} The state while another tab has the spool. */
const standbyState = {
  state: "superseded", view: { phase: "waiting", banner: "", speaker_names: null }, is_on_stage: false, is_muted: false, is_active: false, session_id: "",
  is_publishing: false, is_stopping: false, saved_until_ms: 0, saved_lag_ms: 0, warnings: null,
};

class SpeakerWorker {
  #start;
  #playback;
  #lock;
  /** Carries the owner's state to the other tabs, which must release their devices when the meeting ends. */
  #stateChannel;
  #standbyState = standbyState;
  /** @type {import("./speaker_core.js").SpeakerCore | undefined} Exists while this tab has the spool. */
  #core;
  /** @type {{audio: AudioPublisher, video: VideoPublisher} | undefined} */
  #publishers;
  #sessionID = "";
  #isMicrophoneOff = false;
  /** @type {import("./speaker_video.js").VideoChange} It waits for #publishers. */
  #pendingVideo = {};

  /** @param {SpeakerStart} start */
  constructor(start) {
    this.#start = start;
    this.#playback = new FramePlayback(start.playback, () => {}, () => {}); // Its notice reports a failing decoder.
    this.#lock = new SpoolLock(start.spoolName, (handover, loss) => this.#runCore(handover, loss));
    this.#stateChannel = new BroadcastChannel(`meshrelay speaker ${start.spoolName}`);
    this.#stateChannel.onmessage = ({ data }) => (this.#standbyState = { ...standbyState, view: data.view, state: data.state === "refused" && data.token === start.token ? "refused" : "superseded" });
    start.audioPort.onmessage = ({ data }) => this.#publishers?.audio.addBlock(data);
    setInterval(() => this.#postStatus(), statusIntervalMs);
  }

  /** @param {SpeakerCommand} command */
  handleCommand({ sessionID, video, config, isMicrophoneOff }) {
    this.#isMicrophoneOff = isMicrophoneOff ?? this.#isMicrophoneOff;
    if (config !== undefined) this.#core?.setConfig(config);
    this.#start.config = config ?? this.#start.config;
    if (sessionID !== undefined) {
      this.#stopPublishing();
      this.#sessionID = sessionID;
      if (sessionID) this.#lock.takeOver();
    }
    Object.assign(this.#pendingVideo, video);
    this.#updatePublishers();
  }

  /**
   * @param {AbortSignal} handover
   * @param {AbortSignal} loss
   */
  async #runCore(handover, loss) {
    const { config, token, spoolName, tileCount } = this.#start;
    const directory = new SpoolDirectory(spoolName);
    const core = (this.#core = startSpeakerCore({ config, token, directory, tileCount, onFrame: (frame) => this.#playback.addFrame(frame) }));
    loss.addEventListener("abort", () => core.stopCore());
    this.#updatePublishers();
    await new Promise((resolve) => handover.addEventListener("abort", resolve));
    postMessage({ speakerStatus: { state: { ...standbyState, session_id: this.#sessionID } } });
    this.#stopPublishing();
    this.#core = undefined;
    while (!loss.aborted && JSON.parse(core.getStatus()).unwritten_bytes > 0) await new Promise((resolve) => setTimeout(resolve, statusIntervalMs));
    core.stopCore();
  }

  #updatePublishers() {
    if (!this.#core || !this.#sessionID) return;
    if (!this.#publishers) {
      const { bitrates } = this.#start;
      this.#core.setSourceConnected(true);
      this.#publishers = { audio: new AudioPublisher(this.#core, bitrates.audio), video: new VideoPublisher(this.#core, bitrates) };
    }
    this.#publishers.video.changeSources(this.#pendingVideo);
    this.#pendingVideo = {};
  }

  #stopPublishing() {
    for (const publisher of Object.values(this.#publishers ?? {})) publisher.close();
    this.#core?.setSourceConnected(false);
    [this.#publishers, this.#pendingVideo, this.#sessionID] = [undefined, {}, ""];
  }

  async #postStatus() {
    if (!this.#core) {
      if ((await this.#lock.isHeldElsewhere()) && !this.#core) postMessage({ speakerStatus: { state: this.#standbyState } });
      return;
    }
    /** @type {import("./speaker_core.js").SpeakerCoreStatus} */
    const status = JSON.parse(this.#core.getStatus());
    this.#publishers?.video.setQualityShare(status.quality_share);
    this.#core.setMicrophoneOff(this.#isMicrophoneOff && this.#publishers !== undefined);
    const failures = Object.entries(this.#publishers ?? {}).filter(([, { isFailing }]) => isFailing);
    const warnings = failures.map(([kind]) => `this browser cannot encode your ${kind}, so nobody receives it. Try another browser`);
    Object.assign(status.state, { session_id: this.#sessionID, is_publishing: this.#publishers !== undefined, warnings: [...warnings, ...(status.state.warnings ?? [])] });
    postMessage({ speakerStatus: { ...status, isCameraStopped: this.#publishers?.video.isCameraStopped } });
    this.#stateChannel.postMessage({ ...status.state, token: this.#start.token });
  }
}

/** Throws unless the browser has both encoders. */
async function checkEncoders() {
  const results = await Promise.all([AudioEncoder.isConfigSupported(getAudioEncoderConfig(32_000)), VideoEncoder.isConfigSupported(getVideoEncoderConfig(1280, 720))]);
  if (!results.every(({ supported }) => supported)) throw new Error("this browser cannot encode Opus or H.264");
}

runSpeakerWorker((start) => {
  const worker = new SpeakerWorker(start);
  return (command) => worker.handleCommand(command);
}, checkEncoders);
