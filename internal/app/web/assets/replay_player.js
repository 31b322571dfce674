// The replay's video element, with its chapters and captions.

import { createElement, formatPosition, getElement, setVisible } from "./dom.js";
import { getCaptionLabel, getChosenLanguage, setChosenLanguage } from "./languages.js";
import { translate } from "./messages.js";
import { SoundLanguageSelect } from "./sound_language.js";
import { tabStorage } from "./storage.js";

const viewingStateKey = "replay_state";

/**
 * @typedef {object} Playback The response of /api/replay/playback.
 * @property {string} digest
 * @property {string} video_path
 * @property {Record<string, string>} [language_paths] The video with each language's interpreters.
 * @property {{start_seconds: number, title: string}[]} chapters
 * @property {{language: string, path: string, is_automatic?: boolean}[]} captions
 */

export class ReplayPlayer {
  video = getElement("video", HTMLVideoElement);
  #select = getElement("captions", HTMLSelectElement);
  /** @type {Playback["chapters"]} */
  #chapters = [];
  /** What the next source continues with. */
  #resumeState = { seconds: 0, isPaused: false };
  /** The Playback.digest of the source, or empty before the first. */
  #digest = "";
  /** Loads the present source in the chosen language. */
  #loadVideo = () => {};
  #soundLanguage = new SoundLanguageSelect(() => this.#loadVideo());

  constructor() {
    const { video } = this;
    video.addEventListener("loadedmetadata", () => {
      if (this.#resumeState.seconds > 0) video.currentTime = this.#resumeState.seconds;
      if (!this.#resumeState.isPaused) this.#startPlayback();
    });
    for (const name of ["timeupdate", "seeking", "play", "pause"]) video.addEventListener(name, () => this.#saveState());
    // A new source starts at the default rate.
    video.addEventListener("ratechange", () => video.defaultPlaybackRate === video.playbackRate || (video.defaultPlaybackRate = video.playbackRate));
    this.#select.addEventListener("change", () => {
      setChosenLanguage("caption", this.#select.value);
      this.#showCaptions(this.#select.value);
    });
    video.textTracks.addEventListener("change", () => this.#showCaptions(this.#getCaptionLanguage()));
    addEventListener("pagehide", () => {
      if (this.#digest) tabStorage.setItem(viewingStateKey, JSON.stringify({ digest: this.#digest, resumeState: this.#resumeState, language: this.#select.value }));
    });
  }

  /**
   * Continues from the server at serverURL.
   * @param {string} serverURL
   * @param {Playback} playback
   */
  setSource(serverURL, { digest, video_path: videoPath, language_paths: languagePaths = {}, chapters, captions }) {
    let shownLanguage = this.#digest ? this.#getCaptionLanguage() : getChosenLanguage("caption");
    const beforeReload = this.#digest ? undefined : JSON.parse(tabStorage.getItem(viewingStateKey) ?? "{}");
    if (beforeReload?.digest === digest) [this.#resumeState, shownLanguage] = [beforeReload.resumeState, beforeReload.language];
    this.#digest = digest;
    const labels = captions.map(({ language, is_automatic: isAutomatic }) => getCaptionLabel(language, isAutomatic));
    this.video.replaceChildren(...captions.map(({ language, path }, index) => {
      return Object.assign(createElement("track", ""), { kind: "captions", srclang: language, label: labels[index], src: serverURL + path });
    }));
    this.#select.replaceChildren(new Option(translate("captions_off"), ""), ...captions.map(({ language }, index) => new Option(translate("captions_in", { language: labels[index] }), language)));
    this.#showCaptions(shownLanguage);
    this.#loadVideo = () => (this.video.src = serverURL + (languagePaths[this.#soundLanguage.offerLanguages(Object.keys(languagePaths))] ?? videoPath));
    this.#loadVideo();
    if (JSON.stringify(chapters) !== JSON.stringify(this.#chapters)) this.#renderChapters(chapters);
    setVisible("captions", captions.length > 0);
    setVisible("replay", true);
  }

  /** Discards what the browser has buffered. */
  clearSource() {
    this.video.removeAttribute("src");
    this.video.load();
    setVisible("replay", false);
    if (document.fullscreenElement) document.exitFullscreen().catch(() => {}); // The user is leaving it.
  }

  #startPlayback() {
    this.video.play().catch(() => {}); // Where autoplay is refused, the user presses Play.
  }

  #saveState() {
    const { currentTime: seconds, paused: isPaused, readyState, error } = this.video;
    if (readyState === HTMLMediaElement.HAVE_NOTHING || error) return;
    this.#resumeState = { seconds, isPaused };
    // Browsers round a position.
    const currentIndex = this.#chapters.findLastIndex((chapter) => chapter.start_seconds <= seconds + 0.01);
    document.querySelectorAll("#chapters button").forEach((button, index) => button.setAttribute("aria-current", String(index === currentIndex)));
  }

  /** The browser's own menu replaces the selected track. Chromium's automatic selection for a new source adds a second one. */
  #getCaptionLanguage() {
    const languages = [...this.video.textTracks].filter(({ mode }) => mode === "showing").map(({ language }) => language);
    return languages.includes(this.#select.value) ? this.#select.value : (languages[0] ?? "");
  }

  /** @param {string} language */
  #showCaptions(language) {
    for (const track of this.video.textTracks) track.mode = language && track.language === language ? "showing" : "disabled";
    this.#select.value = this.#getCaptionLanguage();
  }

  /** @param {Playback["chapters"]} chapters */
  #renderChapters(chapters) {
    this.#chapters = chapters;
    getElement("chapters", HTMLElement).replaceChildren(...chapters.map(({ start_seconds: seconds, title }) => {
      const button = createElement("button", "", createElement("span", "muted", formatPosition(seconds)), " ", createElement("bdi", "", title));
      button.addEventListener("click", () => {
        this.#resumeState = { seconds, isPaused: false };
        this.video.currentTime = seconds;
        this.#startPlayback();
      });
      return createElement("li", "", button);
    }));
    setVisible("chapter-card", chapters.length > 1);
  }
}
