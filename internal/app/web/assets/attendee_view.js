// Draws the attendee page and handles its controls.

import { captionSpeakerNames } from "./captions.js";
import { bindButton, getElement, setPill, setText, setVisible } from "./dom.js";
import { describeLocalNetworkDenial } from "./local_network.js";
import { translate } from "./messages.js";
import { RewindControl } from "./rewind_control.js";
import { rewindText } from "./rewind_text.js";
import { isRoom } from "./room.js";
import { SoundLanguageSelect } from "./sound_language.js";
import { tabStorage } from "./storage.js";
import { getSpeakerName } from "./tile.js";

const volumeKey = "volume";
const mutedKey = "is_muted";
// A thumbnail can go on for this long after its speaker has taken the stage.
const switchOverlapMs = 1000;
// This exceeds the wait for a key frame after a loss.
const presenterTimeoutMs = 2500;
const renderIntervalMs = 200;
// A talking speaker's picture may lag by a key frame interval before it counts as missing.
const pictureTimeoutMs = 4000;
const talkerTimeoutMs = 2000;
// The last frames of a speaker play within this time after their name has left the stage.
const departureDelayMs = 1000;
// A name comes with the answer to the core's next report, which can be after the speaker's first frames.
const nameTimeoutMs = 3000;
const pendingName = "…";

/**
 * @typedef {object} MeetingView
 * @property {"waiting" | "live" | "ended"} phase
 * @property {string} banner
 * @property {boolean} [is_recording] The meeting is a rebroadcast.
 * @property {boolean} [is_rewind_off]
 * @property {Record<string, string> | null} speaker_names
 * @property {string[]} [languages] Those of the interpreters on stage.
 */

/**
 * @typedef {Pick<import("./player.js").Player, "isConnected" | "isSoundBlocked" | "startSound" | "setVolume" | "getSources" | "getMediaAgeMs"> &
 *   {tiles: import("./tile.js").Tile[], notice?: string, isSuspended?: boolean, handleSpeakerChange?: () => void, handleReport?: () => void}} SourcePlayer The first tile is the active speaker's.
 */

/**
 * @typedef {object} Source Where the meeting comes from: the core in this page, the agent or a server.
 * @property {MeetingView | undefined} meeting
 * @property {string} interruption Why nothing plays although the meeting may be live, or empty.
 * @property {string} refusal Why the server has not admitted this viewer yet, or empty.
 * @property {string} description How the media arrives.
 * @property {number} backupTime The value of performance.now() from which a server should stand in.
 * @property {string} backupReason
 * @property {(language: string) => void} [setLanguage] Selects an interpreter, or none with "". It is called at every rendering.
 * @property {boolean} [lacksInterpreters] True while a source with setLanguage plays by WebRTC.
 * @property {import("./rewind_control.js").RewindStatus} [rewind]
 * @property {(command: import("./rewind_control.js").RewindCommand) => void} [sendRewindCommand]
 * @property {SourcePlayer} player A source may replace it.
 * @property {(signal: AbortSignal) => Promise<void>} watch Runs until signal aborts, and throws if the viewer is refused for good.
 */

/**
 * Covers the stage with a message. An empty title uncovers it.
 * @param {string} title
 * @param {string} [detail]
 * @param {"" | "busy" | "waiting"} [state] "busy" adds a spinner, and "waiting" the meeting's waiting image.
 */
export function showSlate(title, detail = "", state = "") {
  setVisible("slate", title !== "");
  setText("slate-title", title);
  setText("slate-detail", detail);
  setVisible("slate-spinner", state === "busy");
  getElement("slate", HTMLElement).classList.toggle("is-waiting", state === "waiting");
}

/** Hides what belongs to a running meeting. That includes the control that leaves full screen. */
function hideMeeting() {
  for (const id of ["footer", "rewind", "start-sound", "notice", "banner", "caption-area", "caption-form", "audience-area", "invitation-area"]) setVisible(id, false);
  if (document.fullscreenElement?.id === "screen") document.exitFullscreen().catch(() => {}); // An earlier call is leaving it.
}

/** @param {boolean} [isRebroadcast] It has no replay to promise. */
export function showEnd(isRebroadcast) {
  hideMeeting();
  setPill("phase", translate("phase_ended"), "neutral");
  showSlate(translate("ended"), isRebroadcast ? "" : translate("ended_detail"));
}

export class AttendeeView {
  /** @type {Source | undefined} */
  #source;
  /** @type {SourcePlayer | undefined} */
  #player;
  #volume = 1;
  #timer;
  #lastPictureTime = performance.now();
  /** Since when the stage has shown its speaker. */
  #stageSpeaker = { speakerID: 0, time: -Infinity };
  #lastTalker = { speakerID: 0, time: -Infinity };
  /** @type {Map<number, {name: string, time: number}>} How and when the meeting last named each speaker as on stage. */
  #stageNames = new Map();
  /** @type {Map<number, number>} Since when each speaker has played without a name. */
  #unnamedTimes = new Map();
  /** The last talker whom no tile showed. */
  #unseenTalker = { speakerID: 0, time: -Infinity };
  #getNetworkHint;
  #rewind = isRoom ? undefined : new RewindControl();
  #soundLanguage = new SoundLanguageSelect(() => this.#source && this.#render(this.#source));

  /** @param {() => string} [getNetworkHint] Names a possible cause while no server is connected. */
  constructor(getNetworkHint = () => "") {
    this.#getNetworkHint = getNetworkHint;
    this.#bindControls();
    this.#timer = setInterval(() => this.#source && this.#render(this.#source), renderIntervalMs);
  }

  /**
   * Shows and plays source, and hides and mutes the previous one.
   * @param {Source} source
   */
  selectSource(source) {
    if (source.player === this.#player) return;
    this.#hideSource();
    this.#source = source;
    this.#player = source.player;
    source.player.setVolume(this.#volume);
    source.player.handleSpeakerChange = () => this.#source && this.#render(this.#source);
    source.player.handleReport = () => this.#source && this.#rewind?.watchForOutage(this.#source);
    const [main, ...thumbnails] = source.player.tiles.map((tile) => tile.element);
    if (!main.isConnected) {
      getElement("slate", HTMLElement).before(main);
      getElement("thumbnails", HTMLElement).append(...thumbnails);
    }
    this.#render(source);
  }

  #hideSource() {
    this.#player?.setVolume(0);
    for (const tile of this.#player?.tiles ?? []) tile.show("", false, false);
  }

  /** Stops drawing and hides the media, so that a final message can stay. */
  close() {
    clearInterval(this.#timer);
    this.#hideSource();
    this.#source = undefined;
    hideMeeting();
    setVisible("phase", false);
  }

  #bindControls() {
    const slider = getElement("volume", HTMLInputElement);
    const muteButton = getElement("mute", HTMLButtonElement);
    /** @param {boolean} isMuted */
    const applyVolume = (isMuted) => {
      if (muteButton.ariaPressed !== String(isMuted)) tabStorage.setItem(mutedKey, String(isMuted));
      muteButton.ariaPressed = String(isMuted);
      this.#volume = isMuted ? 0 : slider.valueAsNumber;
      this.#player?.setVolume(this.#volume);
    };
    slider.value = tabStorage.getItem(volumeKey) ?? "1";
    applyVolume(tabStorage.getItem(mutedKey) === "true");
    slider.addEventListener("input", () => applyVolume(false));
    slider.addEventListener("change", () => tabStorage.setItem(volumeKey, slider.value));
    bindButton("mute", () => applyVolume(muteButton.ariaPressed !== "true"), "m");
    bindButton("start-sound", () => this.#player?.startSound());
    bindButton("fullscreen", () => (document.fullscreenElement ? document.exitFullscreen() : getElement("screen", HTMLElement).requestFullscreen()), "f");
    setVisible("fullscreen", document.fullscreenEnabled);
    setVisible("controls", true);
  }

  /** @param {Source} source */
  #render(source) {
    const phase = source.meeting?.phase;
    this.#rewind?.render(source);
    const rewind = this.#rewind?.activeStatus;
    rewindText.setStatus(rewind);
    const language = this.#soundLanguage.offerLanguages(source.meeting?.languages ?? []);
    source.setLanguage?.(language);
    const lacksLanguage = language !== "" && (!source.setLanguage || Boolean(source.lacksInterpreters));
    const hasSpeaker = this.#renderTiles(source, phase === "live", lacksLanguage ? translate("sound_unavailable") : "");
    setText("banner", source.meeting?.banner ?? "");
    setText("source", [source.description, describeLocalNetworkDenial()].filter(Boolean).join(" · "));
    setVisible("footer", true);
    if (phase === "ended") {
      showEnd(source.meeting?.is_recording);
    } else if (source.interruption || !phase) {
      setPill("phase", phase ? translate("reconnecting") : translate("connecting"), "warning");
      const cause = navigator.onLine || !source.interruption ? `${source.interruption} ${this.#getNetworkHint()}`.trim() : translate("offline");
      // Media can outlast the event stream.
      showSlate(hasSpeaker ? "" : translate(phase ? "reconnecting" : "connecting"), (rewind?.wait_reason && this.#rewind?.notice) || cause, "busy");
    } else if (phase === "waiting") {
      setPill("phase", translate("phase_waiting"), "neutral");
      showSlate(translate("waiting"), translate("waiting_detail"), "waiting");
    } else if (!source.player.isConnected) {
      setPill("phase", translate("connecting"), "warning");
      showSlate(source.refusal ? translate("waiting_for_capacity") : translate("connecting"), source.refusal, "busy");
    } else if (rewind) {
      const state = rewind.is_paused ? translate("phase_paused") : translate("phase_behind");
      setPill("phase", state, "neutral");
      if (hasSpeaker) showSlate("");
      else if (rewind.wait_reason) showSlate(translate("rewind_loading"), rewind.wait_reason === "loading" ? "" : this.#rewind?.notice, "busy");
      else showSlate(rewind.is_paused ? state : source.player.notice || translate("waiting_for_speaker"));
    } else {
      if (source.meeting?.is_recording) setPill("phase", translate("phase_recording"), "neutral");
      else setPill("phase", translate("phase_live"), "live");
      showSlate(hasSpeaker ? "" : source.player.notice || translate("waiting_for_speaker"));
    }
    const soundButton = getElement("start-sound", HTMLButtonElement);
    const isBlocked = source.player.isSoundBlocked && phase !== "ended";
    if (soundButton.hidden === isBlocked) {
      soundButton.hidden = !isBlocked;
      if (isBlocked) soundButton.focus();
    }
  }

  /**
   * Returns whether the stage shows a speaker.
   * @param {Source} source
   * @param {boolean} isLive
   * @param {string} languageNotice
   */
  #renderTiles(source, isLive, languageNotice) {
    const now = performance.now();
    for (const [id, name] of Object.entries(source.meeting?.speaker_names ?? {})) {
      this.#stageNames.set(Number(id), { name, time: now });
      this.#unnamedTimes.delete(Number(id));
      captionSpeakerNames.set(Number(id), name);
    }
    const { pictures: received, talkingIDs } = isLive ? source.player.getSources() : { pictures: [], talkingIDs: [] };
    // Later media shows that the name is missing only because the meeting's state is full or out of date.
    const hasDeparted = (/** @type {number} */ speakerID, /** @type {number} */ mediaTime) => {
      const endTime = (this.#stageNames.get(speakerID)?.time ?? Infinity) + departureDelayMs;
      return mediaTime <= endTime && endTime < now;
    };
    // A rewind has no thumbnails, and its speakers may have left the stage. Without a server it shows nothing, since that may be cut.
    const rewind = this.#rewind?.activeStatus;
    const pictures = received.map((picture, index) => (picture && (rewind ? index > 0 || rewind.wait_reason === "server" : hasDeparted(picture.speakerID, now - picture.ageMs)) ? undefined : picture));
    const [main] = pictures;
    if (main || !source.player.isConnected) this.#lastPictureTime = now;
    if (talkingIDs.length > 0) this.#lastTalker = { speakerID: talkingIDs[0], time: now };
    const hasRecentTalker = isLive && source.player.isConnected && now - this.#lastTalker.time < pictureTimeoutMs &&
      (rewind ? rewind.wait_reason !== "server" : !hasDeparted(this.#lastTalker.speakerID, this.#lastTalker.time));
    const stageID = main?.speakerID ?? (hasRecentTalker ? this.#lastTalker.speakerID : 0);
    if (stageID !== this.#stageSpeaker.speakerID) this.#stageSpeaker = { speakerID: stageID, time: now };
    const unseenIDs = new Set(talkingIDs);
    source.player.tiles.forEach((tile, index) => {
      const picture = pictures[index];
      // After a switch, the tile that a speaker has left keeps its last frame for a moment. A presenter's camera goes on beside their screen.
      const isPresenter = !main?.isReduced && Number(picture?.ageMs) < Math.min(now - this.#stageSpeaker.time - switchOverlapMs, presenterTimeoutMs);
      const isDuplicate = (picture?.speakerID === main?.speakerID && !isPresenter) || pictures.slice(1).some((other) => other?.speakerID === picture?.speakerID && Number(other?.ageMs) < Number(picture?.ageMs));
      const speakerID = index === 0 ? stageID : isDuplicate ? 0 : (picture?.speakerID ?? 0);
      unseenIDs.delete(speakerID);
      tile.show(this.#getName(speakerID, now), picture !== undefined, talkingIDs.includes(speakerID));
    });
    const isAudioOnly = stageID !== 0 && now - this.#lastPictureTime > pictureTimeoutMs;
    const quality = source.player.notice || (main?.isReduced ? translate("video_reduced") : isAudioOnly ? translate("sound_only") : "");
    // The name outlasts the pauses between words, so that a screen reader announces it once.
    if (unseenIDs.size > 0) this.#unseenTalker = { speakerID: [...unseenIDs][0], time: now };
    const { speakerID: unseenID, time: unseenTime } = this.#unseenTalker;
    const unseenName = now - unseenTime < talkerTimeoutMs && unseenID !== stageID ? this.#getName(unseenID, now) : "";
    // Without a speaker, the slate names the cause of a wait.
    const rewindNotice = stageID !== 0 || !rewind?.wait_reason ? this.#rewind?.notice : "";
    setText("notice", [unseenName && unseenName !== pendingName && translate("speaker_talking", { name: unseenName }), quality, languageNotice, rewindNotice].filter(Boolean).join(" · "));
    return stageID !== 0;
  }

  /**
   * Returns the label of a speaker who plays at now. It is a number only if the meeting's state lacks the name for long.
   * @param {number} speakerID 0 gives "".
   * @param {number} now
   */
  #getName(speakerID, now) {
    const pastName = speakerID && rewindText.isActive ? rewindText.findSpeakerName(speakerID) : undefined;
    if (pastName !== undefined) return pastName || getSpeakerName(undefined, speakerID);
    const known = this.#stageNames.get(speakerID);
    if (known && now - known.time < nameTimeoutMs) return known.name;
    const unnamedTime = this.#unnamedTimes.get(speakerID) ?? now;
    this.#unnamedTimes.set(speakerID, unnamedTime);
    return speakerID && now - unnamedTime < nameTimeoutMs ? pendingName : getSpeakerName(undefined, speakerID);
  }
}
