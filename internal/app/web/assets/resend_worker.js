// A service worker that outlives a speaker's closed tab. It runs the core without a source, which sends the spool and reports
// that no more media follows. An export is unverified without that report.

import { readLossMarker } from "./loss_marker.js";
import { runModule } from "./peer_core.js";
import { startSpeakerCore } from "./speaker_core.js";
import { SpoolDirectory } from "./spool_directory.js";
import { getLockName } from "./spool_lock.js";

// After this time, the closed tab is no longer a client and has released the spool.
const startDelayMs = 1000;
// The core repeats its report every second, and runs this long after all media is saved.
const reportDurationMs = 3000;
// Browsers end an idle service worker after 30 s. The next page sends what is left.
const timeoutMs = 25_000;
const pollIntervalMs = 100;

/** @typedef {Pick<import("./speaker_worker.js").SpeakerStart, "config" | "token" | "spoolName"> & {moduleURL: string}} ResendRequest */

/** @param {number} durationMs */
const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

/** Reports whether a speaker page is open, which sends its spool itself. */
async function hasSpeakerPage() {
  /** @type {{url: string}[]} */
  const pages = await /** @type {any} */ (globalThis).clients.matchAll({ type: "window", includeUncontrolled: true });
  return pages.some(({ url }) => new URL(url).pathname === "/speaker");
}

/**
 * @param {ResendRequest} request
 * @param {MessagePort | undefined} replyPort Gets a message once the servers have the spool and the report, or refuse the speaker.
 */
async function resendSpool({ config, token, spoolName, moduleURL }, replyPort) {
  await sleep(startDelayMs);
  if (await hasSpeakerPage()) return;
  await runModule(await WebAssembly.compile(await (await fetch(moduleURL)).arrayBuffer()));
  const signal = AbortSignal.timeout(timeoutMs);
  await navigator.locks.request(getLockName(spoolName), { signal }, async () => {
    const hasEarlierLoss = await readLossMarker(spoolName);
    const core = startSpeakerCore({ config, token, directory: new SpoolDirectory(spoolName), hasEarlierLoss, ignoresCues: true, tileCount: 1, onFrame: () => {} });
    let savedMs = 0;
    for (; savedMs < reportDurationMs && !signal.aborted && !(await hasSpeakerPage()); await sleep(pollIntervalMs)) {
      /** @type {import("./speaker_core.js").SpeakerCoreStatus} */
      const { state } = JSON.parse(core.getStatus());
      if (state.state === "refused" || (state.state === "connected" && (state.saved_until_ms || !state.saved_lag_ms))) savedMs += pollIntervalMs;
    }
    if (savedMs >= reportDurationMs) replyPort?.postMessage(true);
    core.stopCore();
  });
}

addEventListener("message", (/** @type {MessageEvent<ResendRequest> & {waitUntil?: (task: Promise<void>) => void}} */ event) => {
  event.waitUntil?.(resendSpool(event.data, event.ports[0]));
});
