// Measures the time between two sessions of a direct viewer. The next server counts it as missed.

const pollIntervalMs = 250;
// A longer time between two polls is a sleep of the computer, during which nothing is owed.
const sleepThresholdMs = 5000;

export class OutageTimer {
  /** @type {number | undefined} When a session last connected or delivered media. */
  #mediaTime;

  /**
   * @param {import("./player.js").Player} player
   * @param {AbortSignal} signal Stops the timer.
   */
  constructor(player, signal) {
    let pollTime = performance.now();
    const timer = setInterval(() => {
      const now = performance.now();
      if (this.#mediaTime !== undefined) this.#mediaTime = now - pollTime > sleepThresholdMs ? now : Math.max(this.#mediaTime, now - player.getMediaAgeMs());
      pollTime = now;
    }, pollIntervalMs);
    signal.addEventListener("abort", () => clearInterval(timer));
  }

  noteConnected() {
    this.#mediaTime = performance.now();
  }

  /** Returns the query of the next session's WHEP URL. */
  getQuery() {
    return this.#mediaTime === undefined ? "" : `?outage_ms=${Math.round(performance.now() - this.#mediaTime)}`;
  }
}
