// The speaker program that runs in this page. The core is in speaker_worker.js.

import { linkParameters, retry } from "./api.js";
import { addTurn, removeTurn } from "./guest_turns.js";
import { servePictures } from "./picture_server.js";
import { registerResendWorker } from "./resend_client.js";
import { SpeakerLink } from "./speaker_link.js";

// In this time the core saves its last media, and reports that no more follows. An export is unverified without that report.
const leaveDurationMs = 400;
// In Firefox that report does not leave an unloading page. resend_worker.js sends it, unless the whole browser exits.
const canSaveWhileUnloading = !navigator.userAgent.includes("Gecko/");
// From this age of unsaved media on, the page asks for persistent storage.
const persistenceLagMs = 5000;

export class PageProgram {
  #link = new SpeakerLink();
  player = this.#link.player;
  tiles = this.player.tiles;
  #meeting;
  #region;
  #audioChannel = new MessageChannel();
  #sessionCount = 0;
  #isTurnStored = false;
  #leaveTime = -Infinity;
  /** @type {Promise<boolean> | undefined} */
  #persistenceRequest;

  /**
   * @param {import("./speaker.js").Meeting} meeting
   * @param {import("./regions.js").Region} region
   */
  constructor(meeting, region) {
    this.#meeting = meeting;
    this.#region = region;
    // The player's session type would end an iPhone's capture.
    Object.assign(/** @type {any} */ (navigator).audioSession ?? {}, { type: "play-and-record" });
  }

  /** @type {import("./speaker.js").Program["runProgram"]} */
  async runProgram(capture, handleState) {
    await retry(() => this.#connectAudio(capture.sound), () => handleState(undefined));
    this.player.startSound();
    addEventListener("beforeunload", (event) => {
      const state = this.#link.status?.state;
      if (state?.saved_lag_ms || (state?.is_publishing && !canSaveWhileUnloading)) event.preventDefault();
    });
    addEventListener("pagehide", () => {
      while (canSaveWhileUnloading && performance.now() < this.#leaveTime + leaveDurationMs); // The worker ends when this handler returns.
    });
    if (!canSaveWhileUnloading) void this.#registerResendWorker();
    const source = { bitrates: this.#meeting.bitrates, audioPort: this.#audioChannel.port2 };
    await this.#link.runWorker("/assets/speaker_worker.js", this.#region, ({ state }) => {
      this.#updateGuestTurn(state);
      // A browser that lacks space deletes the storage of closed sites, unless it is persistent. Firefox asks the user for that.
      if (state.saved_lag_ms > persistenceLagMs) this.#persistenceRequest ??= navigator.storage?.persist().catch(() => false);
      handleState(state);
    }, () => handleState(undefined), source);
  }

  async #registerResendWorker() {
    const sendRequest = await registerResendWorker();
    addEventListener("pagehide", () => {
      if (this.#sessionCount > 0) void sendRequest?.(this.#link.resendRequest);
    });
  }

  /**
   * Lets the attendee page of a guest send the spool if this page closes before the turn has finished.
   * @param {import("./speaker_core.js").SpeakerCoreStatus["state"]} state
   */
  #updateGuestTurn(state) {
    const request = this.#link.resendRequest;
    const isUnfinished = !state.is_finished && state.state !== "refused";
    if (!request || !linkParameters.has("attendee_token") || this.#sessionCount === 0 || isUnfinished === this.#isTurnStored) return;
    this.#isTurnStored = isUnfinished;
    if (isUnfinished) void addTurn(request);
    else void removeTurn(request.spoolName);
  }

  /** @param {AudioNode} sound */
  async #connectAudio(sound) {
    await sound.context.audioWorklet.addModule("/assets/audio_capture.js");
    const node = new AudioWorkletNode(sound.context, "audio-capture", { numberOfOutputs: 0, channelCount: 1, channelCountMode: "explicit" });
    node.port.postMessage(this.#audioChannel.port1, [this.#audioChannel.port1]);
    sound.connect(node);
  }

  /** @param {import("./speaker_worker.js").SpeakerCommand} command */
  #sendCommand(command) {
    this.#link.worker?.postMessage(command, Object.values(command.video ?? {}).flatMap((input) => (input ? [input.port] : [])));
  }

  /** @type {import("./speaker.js").Program["publishCapture"]} */
  async publishCapture(capture, signal) {
    /** @type {Record<string, MediaStreamTrack | undefined>} */
    const sentTracks = {};
    const sendTracks = () => {
      this.#sendCommand({ offStates: { microphone: !capture.isOn.microphone, camera: !capture.isOn.camera } });
      for (const [name, track] of Object.entries({ camera: capture.tracks.camera, screen: capture.tracks.screen, nameCard: capture.nameCard })) {
        if (track === sentTracks[name] || track?.readyState === "ended") continue;
        sentTracks[name] = track;
        this.#sendCommand({ video: { [name]: track ? { ...servePictures(track, name !== "camera"), isFile: name === "screen" && capture.isSharingFile } : null } });
      }
    };
    this.#sendCommand({ sessionID: String(++this.#sessionCount) });
    signal.addEventListener("abort", () => {
      this.#sendCommand({ sessionID: "" });
      this.#leaveTime = performance.now();
    });
    capture.addEventListener("change", sendTracks, { signal });
    sendTracks();
    await new Promise((resolve) => signal.addEventListener("abort", resolve));
    return "";
  }

  hasOtherSession() {
    return false;
  }

  isCameraStopped() {
    return this.#link.status?.isCameraStopped ?? false;
  }

  listWarnings() {
    return [this.player.notice];
  }
}
