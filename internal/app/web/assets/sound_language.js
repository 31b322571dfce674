// The selector of the interpreter whom an attendee hears, live and in the replay.

import { getElement } from "./dom.js";
import { getChosenLanguage, getLanguageName, setChosenLanguage } from "./languages.js";
import { translate } from "./messages.js";

export class SoundLanguageSelect {
  #select = getElement("sound-language", HTMLSelectElement);
  #languages = "";

  /** @param {() => void} [handleChange] Called after the user's choice. */
  constructor(handleChange) {
    this.#select.addEventListener("change", () => {
      setChosenLanguage("audio", this.#select.value);
      handleChange?.();
    });
  }

  /**
   * Offers languages, and returns the chosen one, or "" for the original. A choice that is not offered applies again once it is.
   * @param {string[]} languages
   */
  offerLanguages(languages) {
    const select = this.#select;
    if (languages.join() !== this.#languages) {
      const chosen = getChosenLanguage("audio");
      this.#languages = languages.join();
      select.replaceChildren(new Option(translate("sound_original"), ""), ...languages.toSorted().map((tag) => {
        return new Option(translate("sound_in", { language: getLanguageName(tag) }), tag, false, tag === chosen);
      }));
      select.hidden = languages.length === 0;
    }
    return select.value;
  }
}
