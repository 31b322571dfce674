// Draws the attendee page and handles its controls.

import { bindButton, getElement, setPill, setText, setVisible } from "./dom.js";
import { Player } from "./player.js";
import { getSpeakerName, Tile } from "./tile.js";

const renderIntervalMs = 200;
// A talking speaker's picture may lag by a key frame interval before it counts as missing.
const pictureTimeoutMs = 4000;

/**
 * @typedef {object} MeetingView
 * @property {"waiting" | "live" | "ended"} phase
 * @property {string} banner
 * @property {Record<string, string> | null} speaker_names
 */

/**
 * Covers the stage with a message. An empty title uncovers it.
 * @param {string} title
 * @param {string} [detail]
 * @param {boolean} [isBusy]
 */
export function showSlate(title, detail = "", isBusy = false) {
  setVisible("slate", title !== "");
  setText("slate-title", title);
  setText("slate-detail", detail);
  setVisible("slate-spinner", isBusy);
}

export class AttendeeView {
  /** @type {MeetingView | undefined} */
  meeting;
  /** Why nothing plays although the meeting may be live, or empty. */
  interruption = "";
  /** Why the server has not admitted this viewer yet, or empty. */
  refusal = "";
  #tiles;
  #timer;
  #lastPictureTime = performance.now();
  #lastTalker = { speakerID: 0, time: -Infinity };

  /** @param {number} thumbnailCount */
  constructor(thumbnailCount) {
    this.#tiles = Array.from({ length: 1 + thumbnailCount }, () => new Tile());
    getElement("stage", HTMLElement).prepend(this.#tiles[0].element);
    getElement("thumbnails", HTMLElement).append(...this.#tiles.slice(1).map((tile) => tile.element));
    this.player = new Player(this.#tiles.map((tile) => tile.video));
    this.#bindControls();
    this.#timer = setInterval(() => this.#render(), renderIntervalMs);
    this.#render();
  }

  /** Stops drawing and hides the media, so that a final message can stay. */
  close() {
    clearInterval(this.#timer);
    for (const tile of this.#tiles) tile.show("", false, false);
    for (const id of ["footer", "start-sound", "notice", "phase"]) setVisible(id, false);
  }

  #bindControls() {
    const slider = getElement("volume", HTMLInputElement);
    const muteButton = getElement("mute", HTMLButtonElement);
    /** @param {boolean} isMuted */
    const applyVolume = (isMuted) => {
      muteButton.ariaPressed = String(isMuted);
      this.player.setVolume(isMuted ? 0 : slider.valueAsNumber);
    };
    slider.addEventListener("input", () => applyVolume(false));
    bindButton("mute", () => applyVolume(muteButton.ariaPressed !== "true"), "m");
    bindButton("start-sound", () => this.player.startSound());
    bindButton("fullscreen", () => (document.fullscreenElement ? document.exitFullscreen() : getElement("meeting", HTMLElement).requestFullscreen()), "f");
    setVisible("fullscreen", document.fullscreenEnabled);
    setVisible("controls", true);
  }

  #render() {
    const phase = this.meeting?.phase;
    const hasSpeaker = this.#renderTiles(phase === "live");
    setText("banner", this.meeting?.banner ?? "");
    setVisible("footer", phase !== "ended");
    if (phase === "ended") {
      setPill("phase", "Ended", "neutral");
      showSlate("The meeting has ended", "Thank you for attending. You can close this page.");
    } else if (this.interruption || !phase) {
      setPill("phase", phase ? "Reconnecting" : "Connecting", "warning");
      // Media can outlast the event stream.
      showSlate(hasSpeaker ? "" : phase ? "Reconnecting" : "Connecting", this.interruption, true);
    } else if (phase === "waiting") {
      setPill("phase", "Starting soon", "neutral");
      showSlate("The meeting will start soon", "Keep this page open. It starts playing by itself.");
    } else if (!this.player.isConnected) {
      setPill("phase", "Connecting", "warning");
      showSlate(this.refusal ? "Waiting for capacity" : "Connecting", this.refusal, true);
    } else {
      setPill("phase", "Live", "live");
      showSlate(hasSpeaker ? "" : "Waiting for a speaker");
    }
    const soundButton = getElement("start-sound", HTMLButtonElement);
    const isBlocked = this.player.isSoundBlocked && phase !== "ended";
    if (soundButton.hidden === isBlocked) {
      soundButton.hidden = !isBlocked;
      if (isBlocked) soundButton.focus();
    }
  }

  /**
   * Returns whether the stage shows a speaker.
   * @param {boolean} isLive
   */
  #renderTiles(isLive) {
    const now = performance.now();
    const { pictures, talkingIDs } = isLive ? this.player.getSources() : { pictures: [], talkingIDs: [] };
    const [main] = pictures;
    if (main || !this.player.isConnected) this.#lastPictureTime = now;
    if (talkingIDs.length > 0) this.#lastTalker = { speakerID: talkingIDs[0], time: now };
    const hasRecentTalker = isLive && this.player.isConnected && now - this.#lastTalker.time < pictureTimeoutMs;
    const stageID = main?.speakerID ?? (hasRecentTalker ? this.#lastTalker.speakerID : 0);
    this.#tiles.forEach((tile, index) => {
      const picture = pictures[index];
      // After a switch, the tile that a speaker has left keeps its last frame for a moment.
      const isDuplicate = picture?.speakerID === main?.speakerID || pictures.some((other) => other?.speakerID === picture?.speakerID && Number(other?.ageMs) < Number(picture?.ageMs));
      const speakerID = index === 0 ? stageID : isDuplicate ? 0 : (picture?.speakerID ?? 0);
      tile.show(getSpeakerName(this.meeting?.speaker_names, speakerID), picture !== undefined, talkingIDs.includes(speakerID));
    });
    const isAudioOnly = stageID !== 0 && now - this.#lastPictureTime > pictureTimeoutMs;
    setText("notice", main?.isThumbnail ? "Video quality is reduced" : isAudioOnly ? "Sound only: video is not available now" : "");
    return stageID !== 0;
  }
}
