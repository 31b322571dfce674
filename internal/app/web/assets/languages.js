// The languages that the user has chosen for the page, its captions and its sound, and their way to the replay and to other origins.

import { linkParameters } from "./api.js";
import { getElement } from "./dom.js";
import { pageLanguage, translate } from "./messages.js";
import { originStorage, tabStorage } from "./storage.js";

const cookieLifetimeSeconds = 400 * 24 * 3600;
const focusKey = "focuses_page_language";
const trackKinds = /** @type {const} */ (["caption", "audio"]);

/** @typedef {(typeof trackKinds)[number]} TrackKind */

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

/**
 * @param {string} tag
 * @param {boolean} [isAutomatic]
 */
export function getCaptionLabel(tag, isAutomatic) {
  return isAutomatic ? translate("captions_automatic", { language: getLanguageName(tag) }) : getLanguageName(tag);
}

/**
 * Returns the last choice in this tab, in the link or at this origin. "" means no captions, or the original sound.
 * @param {TrackKind} kind
 */
export function getChosenLanguage(kind) {
  const key = `${kind}_language`;
  return tabStorage.getItem(key) ?? linkParameters.get(key) ?? originStorage.getItem(key) ?? "";
}

/**
 * @param {TrackKind} kind
 * @param {string} tag
 */
export function setChosenLanguage(kind, tag) {
  for (const storage of [tabStorage, originStorage]) storage.setItem(`${kind}_language`, tag);
}

/**
 * Returns the URL of another page with the chosen languages, which its origin's storage may lack.
 * @param {string} pageURL Without a query or a fragment.
 * @param {URLSearchParams} [parameters] Those of the fragment.
 */
export function formatPageLink(pageURL, parameters = linkParameters) {
  const extended = new URLSearchParams(parameters);
  for (const kind of trackKinds) {
    if (getChosenLanguage(kind)) extended.set(`${kind}_language`, getChosenLanguage(kind));
    else extended.delete(`${kind}_language`);
  }
  const isBrowserLanguage = navigator.language.split("-")[0] === pageLanguage && !location.search;
  return `${pageURL}${isBrowserLanguage ? "" : `?language=${pageLanguage}`}#${extended}`;
}

/** Shows #page-language, which reloads the page in the selected language. */
export function bindPageLanguage() {
  const select = getElement("page-language", HTMLSelectElement);
  for (const option of select.options) option.text = getLanguageName(option.value);
  select.value = pageLanguage;
  select.hidden = false;
  if (tabStorage.getItem(focusKey)) select.focus();
  tabStorage.setItem(focusKey, "");
  select.addEventListener("change", () => {
    tabStorage.setItem(focusKey, "true");
    // The cookie applies to later visits and to the sign-in pages. The query also works where cookies are blocked.
    document.cookie = `meshrelay_language=${select.value}; Path=/; Max-Age=${cookieLifetimeSeconds}; SameSite=Lax`;
    const url = new URL(location.href);
    url.searchParams.set("language", select.value);
    history.replaceState(history.state, "", url);
    location.reload();
  });
}
