// Offers to rewind to the start of an outage.

import { bindButton, formatPosition, setText, setVisible } from "./dom.js";
import { translate } from "./messages.js";

// A failover is shorter, and loses less than a sentence.
const minOutageMs = 4000;
const maxMediaAgeMs = 1000;
const offerDurationMs = 60_000;
// The rewind starts this much earlier, so that no word is missing.
const overlapMs = 2000;

/** All times are on the wall clock, which also advances while the computer sleeps. */
export class OutageOffer {
  /** @type {number | undefined} When live media last arrived. */
  #mediaTime;
  #renderTime = Date.now();
  /** Whether the page has been disconnected or asleep since #mediaTime. Otherwise nobody was on air. */
  #wasInterrupted = false;
  /** @type {{startTime: number, endTime: number} | undefined} */
  #outage;

  /** @param {(durationMs: number) => void} rewindBy */
  constructor(rewindBy) {
    bindButton("watch-missed", () => {
      if (this.#outage) rewindBy(Date.now() - this.#outage.startTime + overlapMs);
      this.#outage = undefined;
    });
    bindButton("dismiss-missed", () => (this.#outage = undefined));
  }

  /**
   * @param {import("./attendee_view.js").Source} source
   * @param {boolean} canRewind
   * @param {boolean} isRewinding A rewind waits out an outage, and misses nothing.
   */
  render(source, canRewind, isRewinding) {
    const now = Date.now();
    const hasSlept = now - this.#renderTime > minOutageMs;
    this.#renderTime = now;
    this.#wasInterrupted ||= hasSlept || source.interruption !== "" || !source.player.isConnected;
    if (isRewinding) {
      this.#mediaTime = this.#outage = undefined;
    } else if (!hasSlept && source.player.getMediaAgeMs() < maxMediaAgeMs) {
      const startTime = this.#mediaTime ?? now;
      if (this.#wasInterrupted && now - startTime >= minOutageMs) this.#outage = { startTime: this.#outage?.startTime ?? startTime, endTime: now };
      [this.#mediaTime, this.#wasInterrupted] = [now - source.player.getMediaAgeMs(), false];
    }
    if (this.#outage && now - this.#outage.endTime > offerDurationMs) this.#outage = undefined;
    if (this.#outage) setText("missed-text", translate("rewind_missed", { duration: formatPosition((this.#outage.endTime - this.#outage.startTime) / 1000) }));
    setVisible("missed", canRewind && this.#outage !== undefined);
  }
}
