// Offers to rewind to the start of an outage.

import { bindButton, setText, setVisible } from "./dom.js";
import { locale, translate } from "./messages.js";

// A failover is shorter, and loses less than a sentence.
const minOutageMs = 4000;
const maxMediaAgeMs = 1000;
const offerDurationMs = 60_000;
// The rewind starts this much earlier, so that no word is missing.
const overlapMs = 2000;

/** @param {number} durationMs */
function formatDuration(durationMs) {
  const [unit, unitMs] = durationMs < 120_000 ? ["second", 1000] : ["minute", 60_000];
  return Math.round(durationMs / unitMs).toLocaleString(locale, { style: "unit", unit, unitDisplay: "long" });
}

/** All times are on the wall clock, which also advances while the computer sleeps. */
export class OutageOffer {
  /** @type {number | undefined} When live media last arrived. */
  #mediaTime;
  #watchTime = Date.now();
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
   * Call it several times a second. A longer interval counts as a sleep.
   * @param {import("./attendee_view.js").Source} source
   */
  watchSource(source) {
    const now = Date.now();
    const hasSlept = now - this.#watchTime > minOutageMs;
    this.#watchTime = now;
    this.#wasInterrupted ||= hasSlept || source.interruption !== "" || !source.player.isConnected;
    if (source.rewind?.is_active) {
      // A rewind waits out an outage, and misses nothing.
      this.#mediaTime = this.#outage = undefined;
    } else if (!hasSlept && source.player.getMediaAgeMs() < maxMediaAgeMs) {
      const startTime = this.#mediaTime ?? now;
      if (this.#wasInterrupted && now - startTime >= minOutageMs) this.#outage = { startTime: this.#outage?.startTime ?? startTime, endTime: now };
      [this.#mediaTime, this.#wasInterrupted] = [now - source.player.getMediaAgeMs(), false];
    }
    if (this.#outage && now - this.#outage.endTime > offerDurationMs) this.#outage = undefined;
  }

  /** @param {boolean} canRewind */
  render(canRewind) {
    if (this.#outage) setText("missed-text", translate("rewind_missed", { duration: formatDuration(this.#outage.endTime - this.#outage.startTime) }));
    setVisible("missed", canRewind && this.#outage !== undefined);
  }
}
