// The private part of the speaker page: the other speakers, the producers' cues and the moderators' questions.

import { bindButton, createElement, getElement, setText, setVisible } from "./dom.js";
import { ScreenShares } from "./screen_shares.js";
import { listSpeakerItems, renderSpeakerItems } from "./speaker_text.js";
import { tabStorage } from "./storage.js";
import { findThumbnailIndexes, getSpeakerName } from "./tile.js";

const dismissedKey = "dismissed-cue";
// A server sends a cue once, so the tab keeps the latest maxCueCount for a reload.
const cuesKey = "cues";
const maxCueCount = 8;

export class GreenRoom {
  #program;
  #title = document.title;
  /** @type {{id: number, text: string}[]} */
  #cues = [];
  /** @type {{id: number, text: string}[]} They include the dismissed ones. */
  #receivedCues = JSON.parse(tabStorage.getItem(cuesKey) ?? "[]");
  /** @type {MediaStreamTrack | undefined} A shared screen or window, which can include this page. */
  #screen;
  /** @type {MediaStreamTrack | undefined} The #screen of which the user has said that it does not. */
  #safeScreen;
  #shares = new ScreenShares();

  /** @param {import("./speaker.js").Program} program */
  constructor(program) {
    this.#program = program;
    const [main, ...thumbnails] = program.tiles.map(({ element }) => element);
    getElement("monitor-stage", HTMLElement).prepend(main);
    getElement("green-room", HTMLElement).append(...thumbnails);
    bindButton("dismiss-cues", () => tabStorage.setItem(dismissedKey, String(this.#cues.at(-1)?.id)));
    bindButton("show-private", () => {
      this.#safeScreen = this.#screen;
      this.#shares.ignoreOtherShares();
    });
  }

  /**
   * @param {import("./speaker_view.js").SpeakerState | undefined} state
   * @param {import("./capture.js").Capture} capture
   */
  render(state, { isOn, isSharingFile, tracks: { screen } }) {
    this.#screen = isSharingFile || screen?.getSettings().displaySurface === "browser" ? undefined : screen;
    // The first picture is captured before the browser's dialog returns.
    const isSelecting = isOn.screen && !screen;
    this.#shares.updateShares(isSelecting || this.#screen !== undefined);
    const isHidden = isSelecting || (this.#screen !== undefined && this.#screen !== this.#safeScreen) || this.#shares.hasOtherShare;
    const newCues = (state?.cues ?? []).filter(({ id }) => !this.#receivedCues.some((known) => known.id === id));
    const cues = (this.#receivedCues = [...this.#receivedCues, ...newCues].slice(-maxCueCount));
    if (newCues.length > 0) tabStorage.setItem(cuesKey, JSON.stringify(cues));
    this.#cues = cues.slice(cues.findIndex(({ id }) => String(id) === tabStorage.getItem(dismissedKey)) + 1);
    // The tab's title is all that a speaker sees of this page while another tab has the slides.
    const items = listSpeakerItems(state);
    const hasQuestion = items.some(({ options }) => !options);
    const title = this.#cues.length > 0 ? `● Cue – ${this.#title}` : hasQuestion ? `● Question – ${this.#title}` : this.#title;
    if (document.title !== title) document.title = title;
    const [list, texts] = [getElement("cues", HTMLElement), isHidden ? [] : this.#cues.map(({ text }) => text)];
    setVisible("cue-panel", texts.length > 0);
    if (list.textContent !== texts.join("")) list.replaceChildren(...texts.map((text) => Object.assign(createElement("p", "", text), { dir: "auto" })));
    // Attendees see the same polls, but a sent question can be unpublished.
    renderSpeakerItems(items.filter(({ options }) => options || !isHidden));
    setVisible("green-room", !isHidden);
    setVisible("privacy-panel", isHidden && this.#shares.isKnown);
    const notes = `${this.#cues.length > 0 ? "You have a cue. " : ""}${hasQuestion ? "You have a question. " : ""}`;
    setText("privacy-note", `${notes}Cues, questions and backstage pictures are hidden, because your shared screen could show them.`);
    this.#renderSpeakers(state);
  }

  /** @param {import("./speaker_view.js").SpeakerState | undefined} state */
  #renderSpeakers(state) {
    const { pictures, talkingIDs } = this.#program.player.getSources();
    const [names, indexes] = [state?.view.speaker_names, findThumbnailIndexes(pictures)];
    this.#program.tiles.forEach((tile, index) => {
      const speakerID = pictures[index]?.speakerID ?? 0;
      const isShown = index === 0 ? !state?.is_active : indexes.get(speakerID) === index;
      tile.show(isShown ? getSpeakerName(names, speakerID) : "", true, talkingIDs.includes(speakerID));
      tile.element.style.order = index === 0 ? "" : String(speakerID);
    });
    if (state?.is_standby || (state?.state !== "connected" && state?.state !== "superseded")) {
      setText("monitor-empty", state?.is_standby ? "Another tab shows and plays the other speakers, until you join here" : "The other speakers are not received now");
      return setText("talking", "");
    }
    setText("monitor-empty", state.is_active ? "You are the active speaker" : pictures[0] ? "" : "No other speaker is on screen");
    setText("talking", talkingIDs.length > 0 ? `Talking: ${talkingIDs.map((id) => getSpeakerName(names, id)).sort().join(", ")}` : "Nobody else is talking");
  }
}
