// The interpreter's page. It runs a speaker program that sends only the microphone, and receives only what is on air.

import { formatError, requestMeeting, retry, sendRequest, sleep, token } from "./api.js";
import { Capture } from "./capture.js";
import { bindButton, getElement, getEnglishLanguageName, setPill, setText, setVisible } from "./dom.js";
import { findMissingFeature } from "./frame_player.js";
import { watchLinkExpiry } from "./link_expiry.js";
import { PageProgram } from "./page_program.js";
import { selectRegion, shuffleServers } from "./regions.js";
import { isReloadWhileJoined, maxInterruptionMs, rememberJoined } from "./speaker_return.js";
import { LevelMeter, renderDevices, renderSavedState, renderWarnings } from "./speaker_view.js";
import { Submitter } from "./submitter.js";
import { getSpeakerName } from "./tile.js";

const pollIntervalMs = 1000;
const pollTimeoutMs = 2000;
// A later takeover would surprise both interpreters.
const takeoverTimeoutMs = 5000;
// The page stops this long before its link expires, so that the servers still take the last media.
const uploadDurationMs = 5000;

/**
 * @typedef {object} InterpreterState The response of /api/console/interpreter.
 * @property {string} language
 * @property {boolean} is_muted_by_producer
 * @property {boolean} has_handed_over
 * @property {{name: string, is_present: boolean, is_sending: boolean}[]} partners
 */

/**
 * @param {import("./speaker_view.js").SpeakerState} state
 * @param {InterpreterState | undefined} shared
 * @param {boolean} isMicrophoneOn
 * @returns {[string, "neutral" | "live" | "good" | "warning", string]} The pill's text and tone, and an explanation.
 */
function describeState(state, shared, isMicrophoneOn) {
  if (state.view.phase === "ended") return ["Ended", "neutral", "The meeting has ended."];
  if (state.state === "refused") return ["Refused", "warning", "You are not in the meeting. Ask its organizer for help."];
  if (state.state === "superseded") return ["Joined elsewhere", "warning", "Your link is or was in use in another place. Start interpreting to use it here."];
  if (state.state === "connecting") return ["Connecting", "warning", "Connecting to the servers."];
  if (state.state === "reconnecting") return ["Reconnecting", "warning", "Your listeners hear the original now. What you say is kept for the recording."];
  if (!state.is_on_stage) return ["Backstage", "neutral", "Nobody hears you until a producer brings you on stage."];
  if (state.is_muted && shared?.is_muted_by_producer) return ["Muted by the producer", "warning", "Nobody hears you until a producer unmutes you."];
  if (state.is_muted || !state.is_publishing) return ["Standby", "neutral", "Nobody hears you."];
  if (state.view.phase === "waiting") return ["On stage, not live yet", "good", "You hear the programme, and your listeners hear you, once the producer goes live."];
  return ["On air", "live", isMicrophoneOn ? "Your listeners hear you." : "Your microphone is off. After 5 s your listeners hear the original."];
}

class InterpreterPage {
  #program;
  #capture;
  #meter;
  #region;
  #submitter;
  /** @type {import("./speaker_view.js").SpeakerState | undefined} */
  #state;
  /** @type {InterpreterState | undefined} */
  #shared;
  /** @type {AbortController | undefined} Set while the microphone is sent. */
  #publishing;
  #isTakingOver = false;
  /** Rises at the start and the end of each takeover, which outdates the polls in flight. */
  #takeoverCount = 0;
  #error = "";
  #lastStateTime = Date.now();
  #dismissedCueID = 0;

  /**
   * @param {import("./speaker.js").Meeting} meeting
   * @param {import("./regions.js").Region} region
   */
  constructor(meeting, region) {
    this.#region = region;
    this.#submitter = new Submitter(async () => region);
    this.#program = new PageProgram(meeting, region);
    this.#capture = new Capture(meeting.participant_name, false, meeting.bitrates.main);
    this.#capture.isOn.camera = false;
    this.#capture.nameCard.stop();
    this.#meter = new LevelMeter(this.#capture.sound);
    getElement("programme", HTMLElement).prepend(this.#program.tiles[0].element);
    addEventListener("pagehide", () => this.#publishing?.abort());
  }

  /** Runs until the program fails. */
  async run() {
    await this.#program.runProgram(this.#capture, (state) => this.#handleState(state)).finally(() => this.endCapture());
  }

  endCapture() {
    this.#stopPublishing();
    this.#capture.close();
  }

  #openStudio() {
    const capture = this.#capture;
    setVisible("loading", false);
    setVisible("studio", true);
    capture.addEventListener("change", () => {
      this.#program.player.startSound(); // A page that captures may play without a click.
      void renderDevices(capture, ["microphone"]);
    });
    navigator.mediaDevices.addEventListener("devicechange", () => renderDevices(capture, ["microphone"]));
    const select = getElement("microphone", HTMLSelectElement);
    select.addEventListener("change", () => capture.selectDevice("microphone", select.value));
    bindButton("mute", () => capture.setOn("microphone", !capture.isOn.microphone), "m");
    bindButton("take-over", () => this.#takeOver());
    bindButton("stop", () => this.#stopPublishing());
    bindButton("start-sound", () => this.#startSound());
    bindButton("dismiss-cues", () => (this.#dismissedCueID = this.#state?.cues?.at(-1)?.id ?? 0));
    void capture.openDevices();
    void this.#pollSharedState();
    if (isReloadWhileJoined && !capture.isClosed) this.#startPublishing();
  }

  #startSound() {
    this.#program.player.startSound();
    this.#capture.startSound();
  }

  #startPublishing() {
    this.#startSound();
    if (this.#publishing) return;
    this.#publishing = new AbortController();
    void this.#program.publishCapture(this.#capture, this.#publishing.signal);
  }

  #stopPublishing() {
    this.#publishing?.abort();
    this.#publishing = undefined;
    rememberJoined(false, false);
  }

  /** Sends the microphone, and on stage has the partners muted. */
  async #takeOver() {
    if (this.#isTakingOver) return;
    this.#error = "";
    this.#capture.setOn("microphone", true);
    this.#startPublishing();
    if (!this.#state?.is_on_stage) return;
    [this.#isTakingOver, this.#takeoverCount] = [true, this.#takeoverCount + 1];
    const showError = (/** @type {unknown} */ error) => (this.#error = `The takeover is not confirmed. ${formatError(error)}`);
    try {
      this.#shared = await this.#submitter.submitBody("/api/console/interpreter/takeover", () => ({}), showError, AbortSignal.timeout(takeoverTimeoutMs));
      this.#error = "";
    } catch (error) {
      if (!this.#error) showError(error);
    }
    [this.#isTakingOver, this.#takeoverCount] = [false, this.#takeoverCount + 1];
  }

  async #pollSharedState() {
    const urls = [...shuffleServers(this.#region), ...(this.#region.fallback_server_urls ?? [])].filter(Boolean);
    for (; !this.#capture.isClosed; await sleep(pollIntervalMs)) {
      const takeoverCount = this.#takeoverCount;
      try {
        const shared = await (await sendRequest(`${urls[0] ?? ""}/api/console/interpreter`, { signal: AbortSignal.timeout(pollTimeoutMs) })).json();
        if (takeoverCount !== this.#takeoverCount || this.#isTakingOver) continue;
        this.#shared = shared;
        // Otherwise a producer's unmute of the language would put both interpreters on air. The program's state rules out a server that lags.
        if (shared.has_handed_over && this.#state?.is_muted) this.#stopPublishing();
      } catch {
        urls.push(...urls.splice(0, 1));
      }
    }
  }

  /** @param {import("./speaker_view.js").SpeakerState | undefined} state The worker sends one every 100 ms, also in a hidden tab. */
  #handleState(state) {
    const previous = this.#state;
    if (!state) return setText("loading", "The servers do not answer. This page tries again by itself.");
    if (this.#publishing && Date.now() - this.#lastStateTime > maxInterruptionMs) {
      this.#stopPublishing();
      this.#error = "You stopped interpreting, because this computer was asleep";
    }
    [this.#state, this.#lastStateTime] = [state, Date.now()];
    if (state.state === "superseded" && previous?.state !== "superseded" && state.session_id) this.#stopPublishing();
    if (state.view.phase === "ended" || state.state === "refused") this.endCapture();
    if (!previous) this.#openStudio();
    rememberJoined(this.#publishing !== undefined, false);
    this.#render(state);
  }

  /** @param {import("./speaker_view.js").SpeakerState} state */
  #render(state) {
    const [capture, player, partners] = [this.#capture, this.#program.player, this.#shared?.partners ?? []];
    const [text, tone, explanation] = describeState(state, this.#shared, capture.isOn.microphone);
    setPill("phase", text, tone);
    setText("explanation", explanation);
    setText("banner", state.view.banner);
    renderSavedState(state);
    const soundWarning = this.#publishing && capture.isSoundBlocked ? "Select Turn on sound, so that your listeners can hear you" : "";
    renderWarnings([this.#error, ...this.#program.listWarnings(), capture.errors.microphone ?? "", soundWarning, ...(state.warnings ?? [])]);
    const cue = state.cues?.at(-1);
    setText("cues", cue?.text ?? "");
    setVisible("cue-panel", cue !== undefined && cue.id !== this.#dismissedCueID);
    if (this.#shared) setText("language", `You interpret into ${getEnglishLanguageName(this.#shared.language)}`);
    const partnerTexts = partners.map(({ name, is_present: isPresent, is_sending: isSending }) => `${name || "Your partner"} is ${isSending ? "interpreting" : isPresent ? "on standby" : "not connected"}.`);
    setText("partners", partnerTexts.join(" ") || "No other interpreter has joined for this language.");
    const hasSendingPartner = partners.some((partner) => partner.is_sending);
    const [takeOverButton, stopButton] = [getElement("take-over", HTMLButtonElement), getElement("stop", HTMLButtonElement)];
    const hadFocus = [takeOverButton, stopButton].includes(/** @type {HTMLButtonElement} */ (document.activeElement));
    setText("take-over", hasSendingPartner ? "Take over" : "Start interpreting");
    takeOverButton.hidden = capture.isClosed || (this.#publishing !== undefined && !hasSendingPartner && !(state.is_on_stage && state.is_muted));
    stopButton.hidden = this.#publishing === undefined;
    if (hadFocus && /** @type {HTMLElement} */ (document.activeElement).hidden) getElement("mute", HTMLButtonElement).focus();
    Object.assign(getElement("mute", HTMLButtonElement), { ariaPressed: String(!capture.isOn.microphone), disabled: capture.isClosed });
    setVisible("start-sound", player.isSoundBlocked || capture.isSoundBlocked);
    const { pictures: [picture], talkingIDs } = player.getSources();
    const speakerID = picture?.speakerID ?? talkingIDs[0] ?? 0;
    this.#program.tiles[0].show(getSpeakerName(state.view.speaker_names, speakerID), picture !== undefined, talkingIDs.includes(speakerID));
    this.#meter.render();
  }
}

async function startPage() {
  if (!token) throw new Error("open the interpreter's link from your invitation");
  /** @type {import("./speaker.js").Meeting} */
  const meeting = await retry(requestMeeting, (error) => setText("loading", formatError(error)));
  if (meeting.role !== "interpreter") throw new Error("this page is for interpreters. Open the link from your invitation");
  const expiry = watchLinkExpiry(meeting, requestMeeting, uploadDurationMs);
  document.title = `Interpreting ${meeting.name}`;
  setText("title", meeting.name);
  const missingFeature = findMissingFeature(["WebAssembly", "AudioEncoder", "VideoEncoder"]);
  if (missingFeature) throw new Error(missingFeature);
  const page = new InterpreterPage(meeting, await selectRegion(meeting.regions, meeting.region));
  void expiry.then(async () => {
    page.endCapture();
    await sleep(uploadDurationMs + 1000); // An expiry is rounded to a second.
    location.reload(); // That ends the reception too, and shows the servers' refusal.
  });
  await page.run();
}

// A page that enters the back/forward cache has left the meeting.
addEventListener("pageshow", ({ persisted }) => persisted && location.replace(location.href));

startPage().catch((error) => {
  setVisible("loading", false);
  setVisible("studio", false);
  setText("failure", formatError(error));
});
