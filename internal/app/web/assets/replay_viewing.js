// Tells the servers which parts of the replay this page has played, for the meeting's report.

import { sendRequest } from "./api.js";

// statistics.MaxViewerSpanCount.
const maxSpanCount = 100;

/** @typedef {[number, number]} Span A start and an end, in seconds. */

export class ViewingLog {
  /** @type {Span[]} They are sorted and disjoint, and outlast a change of the source, which empties video.played. */
  #spans = [];

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    video.addEventListener("timeupdate", () => this.#addRanges(video.played));
    // The next check of the source may not come.
    const sendSpans = () => {
      if (video.src && this.#spans.length > 0) this.requestPlayback(new URL(video.src).origin, { keepalive: true }).catch(() => {});
    };
    video.addEventListener("pause", sendSpans);
    document.addEventListener("visibilitychange", () => document.hidden && sendSpans());
  }

  /** @param {TimeRanges} ranges */
  #addRanges(ranges) {
    const added = Array.from({ length: ranges.length }, (_, index) => /** @type {Span} */ ([ranges.start(index), ranges.end(index)]));
    /** @type {Span[]} */
    const merged = [];
    for (const [start, end] of [...this.#spans, ...added].sort(([left], [right]) => left - right)) {
      const last = merged.at(-1);
      if (last && start <= last[1]) last[1] = Math.max(last[1], end);
      else merged.push([start, end]);
    }
    this.#spans = merged;
  }

  /**
   * Each request has all spans, or the longest ones, so a server that fails loses none.
   * @param {string} serverURL
   * @param {RequestInit} options
   */
  requestPlayback(serverURL, options) {
    const spans = this.#spans.map((span) => span.map(Math.round)).sort((left, right) => right[1] - right[0] - (left[1] - left[0])).slice(0, maxSpanCount);
    return sendRequest(`${serverURL}/api/replay/playback`, { ...options, method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify({ spans }) });
  }
}
