// The captions, questions and polls that this page has received from any source. items.go in the Go package board defines the values.

import { getPageTime } from "./playback_clock.js";

// The Go constant livetext.MaxItemCount.
const maxCaptionCount = 256;

/**
 * @typedef {{key: string, value: unknown, dueTime: number}} TextItem dueTime is the getPageTime at which its media plays.
 * @typedef {{key: string, value: unknown, delay_ms: number}} TextUpdate An item in an event stream.
 * @typedef {{language: string, text: string, duration_ms: number, speaker?: number}} Caption
 * @typedef {{text: string, name?: string, options?: string[]}} Content The value of a question's or poll's ID.
 * @typedef {{id: string, state: "open" | "closed" | "shared", counts?: number[], is_provisional?: boolean}} PollEntry
 * @typedef {object} Index The value of "index".
 * @property {boolean} [accepts_questions]
 * @property {string[]} [question_ids]
 * @property {number[]} [vote_counts]
 * @property {PollEntry[]} [polls]
 * @property {Record<string, string>} [invitations] Their IDs, by the ID of the question.
 */

/** Dispatches "change" for each item that is no caption. */
class LiveText extends EventTarget {
  /** @type {Map<string, unknown>} */
  #values = new Map();
  /** @type {Map<string, Caption & {key: string, dueTime: number}>} */
  #captions = new Map();
  #lastUpdates = "";

  /** @param {TextItem} item */
  addItem({ key, value, dueTime }) {
    if (key.startsWith("caption/")) {
      this.#captions.set(key, { .../** @type {Caption} */ (value), key, dueTime });
      if (this.#captions.size > maxCaptionCount) this.#captions.delete([...this.#captions.keys()][0]);
    } else {
      this.#values.set(key, value);
      this.dispatchEvent(new Event("change"));
    }
  }

  /** @param {TextUpdate[]} updates An event repeats those of the previous one if it has no others. */
  addUpdates(updates) {
    const encoded = JSON.stringify(updates);
    if (encoded === this.#lastUpdates) return;
    this.#lastUpdates = encoded;
    for (const { key, value, delay_ms: delayMs } of updates) this.addItem({ key, value, dueTime: getPageTime() + delayMs });
  }

  /** @param {string} key */
  getValue(key) {
    return this.#values.get(key);
  }

  /**
   * Returns the captions whose words have been played and that have not expired, in order.
   * @param {string} language
   */
  listDueCaptions(language) {
    const now = getPageTime();
    return [...this.#captions.values()]
      .filter((caption) => caption.language === language && caption.text && caption.dueTime <= now && now < caption.dueTime + caption.duration_ms)
      .sort((left, right) => left.dueTime - right.dueTime);
  }
}

export const liveText = new LiveText();
