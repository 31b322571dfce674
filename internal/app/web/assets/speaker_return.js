// Decides whether a speaker returns to the meeting without a click.

import { tabStorage } from "./storage.js";

/** After a longer interruption the user may have walked away, so only a click puts them on air again. */
export const maxInterruptionMs = 30_000;
const joinedKey = "speaker-joined-second";
const sharingKey = "speaker-sharing-second";

/**
 * @param {boolean} isJoined Call it regularly while that is true.
 * @param {boolean} isSharing
 */
export function rememberJoined(isJoined, isSharing) {
  for (const [key, isTrue] of Object.entries({ [joinedKey]: isJoined, [sharingKey]: isSharing })) {
    const value = isTrue ? String(Math.floor(Date.now() / 1000)) : "";
    if ((tabStorage.getItem(key) ?? "") !== value) tabStorage.setItem(key, value);
  }
}

const [navigation] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));

/** Whether this page replaces one that had joined. A duplicated or restored tab has the same storage, and is no reload. */
export const isReloadWhileJoined = navigation?.type === "reload" && Date.now() - 1000 * Number(tabStorage.getItem(joinedKey)) < maxInterruptionMs;
export const isReloadWhileSharing = isReloadWhileJoined && Boolean(tabStorage.getItem(sharingKey));
