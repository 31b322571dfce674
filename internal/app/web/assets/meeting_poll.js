// Follows the meeting for a page that has no connection to it: one in the lobby, or one that shows the end.

import { getJSONWithFailover, RequestError, sleep } from "./api.js";
import { shuffleServers } from "./regions.js";

// A whole audience can leave such pages open, so the interval is long and jittered, and a hidden tab sends nothing.
const minPollIntervalMs = 10_000;
const pollJitterMs = 10_000;

/** @typedef {Pick<import("./attendee.js").Meeting, "has_ended" | "has_replay">} MeetingProgress */

/** Resolves after the interval if the tab is visible then, or when it next becomes visible. */
async function waitForNextPoll() {
  const listeners = new AbortController();
  await new Promise((resolve) => {
    const resolveIfVisible = () => document.hidden || resolve(undefined);
    document.addEventListener("visibilitychange", resolveIfVisible, { signal: listeners.signal });
    void sleep(minPollIntervalMs + Math.random() * pollJitterMs).then(resolveIfVisible);
  });
  listeners.abort();
}

/**
 * Returns the first state for which isReached is true and the server that has it, or undefined once signal is aborted.
 * @param {import("./regions.js").Region[]} regions Their servers are asked if this page's does not answer.
 * @param {(progress: MeetingProgress) => unknown} isReached
 * @param {AbortSignal} [signal]
 * @param {boolean} [skipsOrigin] Asks only those servers.
 */
export async function pollMeeting(regions, isReached, signal, skipsOrigin = false) {
  const selectServer = () => shuffleServers({ name: "", server_urls: regions.flatMap(({ server_urls: urls }) => urls).filter(Boolean) })[0];
  for (let serverURL = skipsOrigin ? selectServer() : ""; ; ) {
    await waitForNextPoll();
    if (signal?.aborted) return undefined;
    /** @type {MeetingProgress} */
    const progress = await getJSONWithFailover(serverURL, "/api/meeting").then(({ body }) => body, (error) => {
      // After the next meeting has begun, the refusal of the link tells of its replay.
      if (error instanceof RequestError && error.problem.has_replay) return { has_ended: true, has_replay: true };
      serverURL = selectServer();
      return {};
    });
    if (isReached(progress)) return signal?.aborted ? undefined : { ...progress, serverURL };
  }
}
