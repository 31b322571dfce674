// Finds a server or agent that is paused or powered off while no media is due from it.

import { pingServer } from "./regions.js";

const pingIntervalMs = 1000;

export class PingMonitor {
  #baseURL;
  #isPending = false;
  #sendTime = performance.now();
  #firstUnansweredTime = Infinity;

  /** @param {string} baseURL */
  constructor(baseURL) {
    this.#baseURL = baseURL;
  }

  /**
   * Sends a ping if one is due, and returns the time for which pings have had no answer. Call it several times a second.
   * @param {boolean} isStalled False while media arrives, which needs no ping.
   */
  pollSilenceMs(isStalled) {
    const now = performance.now();
    if (!isStalled) this.#firstUnansweredTime = Infinity;
    else if (!this.#isPending && now - this.#sendTime >= pingIntervalMs) this.#sendPing(now);
    return Math.max(now - this.#firstUnansweredTime, 0);
  }

  /** @param {number} now */
  async #sendPing(now) {
    this.#isPending = true;
    this.#sendTime = now;
    this.#firstUnansweredTime = Math.min(this.#firstUnansweredTime, now);
    if (await pingServer(this.#baseURL).catch(() => undefined)) this.#firstUnansweredTime = Infinity;
    this.#isPending = false;
  }
}
