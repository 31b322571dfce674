// The worker that runs the speaker core with its encoders, decoders and spool. None depends on the main thread's timers.

import { FramePlayback } from "./frame_playback.js";
import { LossMarker, readLossMarker } from "./loss_marker.js";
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
 * @property {import("./speaker_view.js").OffStates} [offStates]
 */

/** @typedef {import("./peer_worker.js").WorkerEvent & {speakerStatus?: import("./speaker_core.js").SpeakerCoreStatus}} SpeakerEvent */

/** @type {import("./speaker_view.js").SpeakerState} The state while another tab has the spool. */
const standbyState = {
  state: "superseded", view: { phase: "waiting", banner: "", speaker_names: null }, is_on_stage: false, is_muted: false, is_active: false, session_id: "",
  is_publishing: false, is_stopping: false, saved_until_ms: 0, saved_lag_ms: 0, warnings: null, is_standby: true,
};

/**
 * Returns the state of a tab whose spool another tab has. That one supersedes it only while it publishes.
 * @param {import("./speaker_view.js").SpeakerState} owner
 * @param {boolean} hasSameToken
 * @returns {import("./speaker_view.js").SpeakerState}
 */
function describeStandby(owner, hasSameToken) {
  const { view, is_on_stage, is_muted, publisher_off_states } = owner;
  const state = owner.state === "refused" ? (hasSameToken ? "refused" : "connecting") : owner.session_id ? "superseded" : owner.state;
  return { ...standbyState, state, view, is_on_stage, is_muted, publisher_off_states };
}

class SpeakerWorker {
  #start;
  #playback;
  #lock;
  /** Carries the owner's state to the other tabs, which must release their devices when the meeting ends. */
  #stateChannel;
  /** @type {import("./speaker_view.js").SpeakerState} */
  #standbyState = standbyState;
  /** @type {import("./speaker_core.js").SpeakerCore | undefined} Exists while this tab has the spool. */
  #core;
  /** @type {{audio: AudioPublisher, video: VideoPublisher} | undefined} */
  #publishers;
  /** @type {LossMarker | undefined} Exists with #core, unless an earlier start has lost media. The marker then stays set. */
  #lossMarker;
  #sessionID = "";
  #offStates = { microphone: false, camera: false };
  /** @type {import("./speaker_video.js").VideoChange} It waits for #publishers. */
  #pendingVideo = {};

  /** @param {SpeakerStart} start */
  constructor(start) {
    this.#start = start;
    this.#playback = new FramePlayback(start.playback, () => {}, () => {}); // Its notice reports a failing decoder.
    this.#lock = new SpoolLock(start.spoolName, (handover, loss) => this.#runCore(handover, loss));
    this.#stateChannel = new BroadcastChannel(`meshrelay speaker ${start.spoolName}`);
    this.#stateChannel.onmessage = ({ data }) => (this.#standbyState = describeStandby(data, data.token === start.token));
    start.audioPort.onmessage = ({ data }) => this.#publishers?.audio.addBlock(data);
    setInterval(() => this.#postStatus(), statusIntervalMs);
  }

  /** @param {SpeakerCommand} command */
  handleCommand({ sessionID, video, config, offStates }) {
    this.#offStates = offStates ?? this.#offStates;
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
    const hasEarlierLoss = await readLossMarker(this.#start.spoolName);
    if (handover.aborted || loss.aborted) return;
    const { config, token, spoolName, tileCount } = this.#start;
    const lossMarker = (this.#lossMarker = hasEarlierLoss ? undefined : new LossMarker(spoolName));
    const directory = new SpoolDirectory(spoolName);
    const core = (this.#core = startSpeakerCore({ config, token, directory, hasEarlierLoss, tileCount, onFrame: (frame) => this.#playback.addFrame(frame) }));
    loss.addEventListener("abort", () => core.stopCore());
    this.#updatePublishers();
    await new Promise((resolve) => handover.addEventListener("abort", resolve));
    postMessage({ speakerStatus: { state: { ...standbyState, session_id: this.#sessionID } } });
    this.#stopPublishing();
    this.#core = undefined;
    while (!loss.aborted && JSON.parse(core.getStatus()).unwritten_bytes > 0) await new Promise((resolve) => setTimeout(resolve, statusIntervalMs));
    if (!loss.aborted) await lossMarker?.setValue(JSON.parse(core.getStatus()).can_lose_media);
    lossMarker?.close();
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
    this.#core.setMicrophoneOff(this.#offStates.microphone && this.#publishers !== undefined);
    const failures = Object.entries(this.#publishers ?? {}).filter(([, { isFailing }]) => isFailing);
    const warnings = failures.map(([kind]) => `this browser cannot encode your ${kind}, so nobody receives it. Try another browser`);
    void this.#lossMarker?.setValue(status.can_lose_media);
    if (!this.#lossMarker) warnings.push("this computer could not store unsaved media before an earlier page was closed, so the recording lacks part of it");
    status.state.may_lack_media ||= !this.#lossMarker;
    Object.assign(status.state, { session_id: this.#sessionID, is_publishing: this.#publishers !== undefined, warnings: [...warnings, ...(status.state.warnings ?? [])] });
    postMessage({ speakerStatus: { ...status, isCameraStopped: this.#publishers?.video.isCameraStopped } });
    this.#stateChannel.postMessage({ ...status.state, token: this.#start.token, publisher_off_states: this.#publishers && this.#offStates });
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
