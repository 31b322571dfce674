// Shows the captions in the language that the attendee has chosen.

import { createElement, getElement } from "./dom.js";
import { liveText } from "./live_text.js";
import { originStorage } from "./storage.js";
import { setContent, syncChildren } from "./widgets.js";

const languageKey = "caption_language";
const renderIntervalMs = 50;
const shownCaptionCount = 2;

/**
 * Returns the name of a language in that language.
 * @param {string} tag
 */
export function getLanguageName(tag) {
  try {
    return new Intl.DisplayNames([tag], { type: "language" }).of(tag) ?? tag;
  } catch {
    return tag; // Intl refuses some valid tags, such as those for private use.
  }
}

export function showCaptions() {
  const select = getElement("caption-language", HTMLSelectElement);
  const container = getElement("captions", HTMLElement);
  liveText.addEventListener("change", () => {
    const languages = /** @type {string[]} */ (liveText.getValue("languages") ?? []);
    if (languages.join() === [...select.options].slice(1).map(({ value }) => value).join()) return;
    const chosen = originStorage.getItem(languageKey);
    select.replaceChildren(new Option("Captions: off", ""), ...languages.map((tag) => new Option(`Captions: ${getLanguageName(tag)}`, tag, false, tag === chosen)));
    select.hidden = false;
  });
  select.addEventListener("change", () => originStorage.setItem(languageKey, select.value));
  setInterval(() => {
    const captions = liveText.listDueCaptions(select.value).slice(-shownCaptionCount);
    const createLine = () => Object.assign(createElement("p", "", createElement("span", "")), { dir: "auto", lang: select.value });
    syncChildren(container, captions, ({ key }) => key, createLine, (line, { text }) => setContent(line.children[0], { text }));
  }, renderIntervalMs);
}
