// Shows the captions in the language that the attendee has chosen.

import { createElement, getElement } from "./dom.js";
import { getCaptionLabel, getChosenLanguage, setChosenLanguage } from "./languages.js";
import { liveText } from "./live_text.js";
import { pageLanguage, translate } from "./messages.js";
import { rewindText } from "./rewind_text.js";
import { setContent, syncChildren } from "./widgets.js";

const renderIntervalMs = 50;
// A script or an extension can choose a language without a "change" event.
const idleIntervalMs = 500;
const shownCaptionCount = 2;

/** @type {Map<number, string>} By speaker ID. A caption can outlast its speaker's time on stage. */
export const captionSpeakerNames = new Map();

/** @param {boolean} [isUnattended] Without a choice, it selects the page's language, or else the first. */
export function showCaptions(isUnattended = false) {
  const select = getElement("caption-language", HTMLSelectElement);
  const container = getElement("captions", HTMLElement);
  liveText.addEventListener("change", () => {
    const languages = /** @type {string[]} */ (liveText.getValue("languages") ?? []);
    if (languages.join() !== [...select.options].slice(1).map(({ value }) => value).join()) {
      const chosen = getChosenLanguage("caption") || (isUnattended && (languages.find((tag) => tag.split("-")[0] === pageLanguage) ?? languages[0]));
      select.replaceChildren(new Option(translate("captions_off"), ""), ...languages.map((tag) => new Option("", tag, false, tag === chosen)));
      select.hidden = false;
      renderCaptions();
    }
    const automaticLanguages = /** @type {string[]} */ (liveText.getValue("automatic_languages") ?? []);
    languages.forEach((tag, index) => setContent(select.options[index + 1], { text: translate("captions_in", { language: getCaptionLabel(tag, automaticLanguages.includes(tag)) }) }));
  });
  select.addEventListener("change", () => {
    setChosenLanguage("caption", select.value);
    renderCaptions();
  });
  let timer = 0;
  /** Repeats itself while the meeting offers captions. */
  function renderCaptions() {
    clearTimeout(timer);
    if (select.options.length > 1) timer = setTimeout(renderCaptions, select.value ? renderIntervalMs : idleIntervalMs);
    const [source, names] = rewindText.isActive ? [rewindText, rewindText.speakerNames] : [liveText, captionSpeakerNames];
    const captions = source.listDueCaptions(select.value).slice(-shownCaptionCount).map(({ key, text, speaker = 0 }, index, shown) => {
      const name = speaker === shown[index - 1]?.speaker ? undefined : names.get(speaker);
      return { key, text: name ? `${name}: ${text}` : text };
    });
    const createLine = () => Object.assign(createElement("p", "", createElement("span", "")), { dir: "auto", lang: select.value });
    syncChildren(container, captions, ({ key }) => key, createLine, (line, { text }) => setContent(line.children[0], { text }));
  }
}
