// The replay page. It plays from a server of the nearest region, and moves to another when that fails.

import { formatError, getJSON, isPermanentError, registerLinkWorker, RequestError, retry, sleep, token } from "./api.js";
import { showBranding } from "./branding.js";
import { setText } from "./dom.js";
import { bindPageLanguage } from "./languages.js";
import { watchLinkExpiry } from "./link_expiry.js";
import { moveToServerIfBlocked } from "./local_network.js";
import { translate } from "./messages.js";
import { selectRegion, shuffleServers } from "./regions.js";
import { ReplayPlayer } from "./replay_player.js";
import { ViewingLog } from "./replay_viewing.js";

// This is how long buffered media can outlast a removal or a withdrawal.
const checkIntervalMs = 10_000;
const minCheckIntervalMs = 500;
const serverTimeoutMs = 4000;
const minRetryDelayMs = 500;
// After this many errors without progress, while the file can be fetched, the cause is the browser.
const maxErrorCount = 5;

/**
 * Returns the answer of the first of serverURLs that has the replay. A refusal by one is final.
 * @param {string[]} serverURLs
 * @returns {Promise<{serverURL: string, playback: import("./replay_player.js").Playback}>}
 */
async function findSource(serverURLs) {
  const errors = [];
  for (const serverURL of serverURLs) {
    try {
      const response = await viewingLog.requestPlayback(serverURL, { signal: AbortSignal.timeout(serverTimeoutMs) });
      return { serverURL, playback: await response.json() };
    } catch (error) {
      if (isPermanentError(error) || (error instanceof RequestError && error.problem.is_paused)) throw error;
      errors.push(error);
    }
  }
  throw errors[0];
}

/**
 * Reports whether the file at url can be fetched. A video element reports a proxy's refusal as an unsupported format.
 * @param {string} url
 */
function isAvailable(url) {
  return fetch(url, { headers: { Range: "bytes=0-0" }, cache: "no-store", signal: AbortSignal.timeout(serverTimeoutMs) }).then(({ ok }) => ok, () => false);
}

/**
 * Resolves when video fails, stalls or is started, or after checkIntervalMs.
 * @param {HTMLVideoElement} video
 */
async function waitForCheck(video) {
  const controller = new AbortController();
  const event = new Promise((resolve) => {
    for (const name of ["error", "waiting", "play"]) video.addEventListener(name, resolve, { signal: controller.signal });
  });
  await Promise.all([sleep(minCheckIntervalMs), Promise.race([event, sleep(checkIntervalMs)])]);
  controller.abort();
}

/**
 * @param {ReplayPlayer} player
 * @param {string[]} serverURLs In order of preference.
 * @returns {Promise<never>}
 */
async function playReplay(player, serverURLs) {
  let [currentURL, currentDigest, errorCount] = ["", "", 0];
  player.video.addEventListener("loadeddata", () => (errorCount = 0));
  const showFailure = (/** @type {unknown} */ error) => {
    setText("notice", formatError(error));
    if (!(error instanceof RequestError && error.problem.is_paused)) return;
    // The next request is 30 s away, and buffered media must not outlast a withdrawal for that long.
    player.clearSource();
    currentDigest = "";
  };
  for (;;) {
    const others = serverURLs.filter((url) => url !== currentURL);
    const candidates = (player.video.error ? [...others, currentURL] : [currentURL, ...others]).filter(Boolean);
    const { serverURL, playback } = await retry(() => findSource(candidates), showFailure);
    setText("notice", "");
    if (player.video.error && !(await isAvailable(player.video.src))) await sleep(minRetryDelayMs * (1 + Math.random()));
    else if (player.video.error && ++errorCount >= maxErrorCount) throw new Error("this browser cannot play the replay, which needs H.264 and AAC; reload the page, or try another browser");
    if (player.video.error || serverURL !== currentURL || playback.digest !== currentDigest) player.setSource(serverURL, playback);
    [currentURL, currentDigest] = [serverURL, playback.digest];
    await waitForCheck(player.video);
  }
}

/** @param {ReplayPlayer} player */
async function startPage(player) {
  if (!token && window !== top) return location.replace(`/${location.search}`); // That page has the sign-in, and leads back here.
  if (!token) throw new Error("open the personal link from your invitation, or sign in again");
  /** @type {import("./attendee.js").Meeting} */
  const meeting = await retry(() => getJSON("/api/replay"), (error) => setText("notice", formatError(error)));
  document.title = translate("replay_title", { title: meeting.name });
  setText("title", meeting.name);
  showBranding(meeting.branding);
  registerLinkWorker();
  void watchLinkExpiry(meeting, () => getJSON("/api/replay")); // The next check of the source ends the playback.
  const region = await selectRegion(meeting.regions, meeting.region, true);
  void moveToServerIfBlocked(Promise.resolve(region));
  await playReplay(player, [...new Set([region, ...meeting.regions].flatMap(shuffleServers))]);
}

bindPageLanguage();
const player = new ReplayPlayer();
const viewingLog = new ViewingLog(player.video);
startPage(player).catch((error) => {
  player.clearSource();
  setText("notice", formatError(error));
});
