// What this browser remembers of its attendee's submissions. The servers tell nobody how a person has voted.

import { token } from "./api.js";
import { originStorage } from "./storage.js";

// A short part of the token's signature tells links apart, and grants nothing.
const storageKey = `submissions_${token.slice(-10)}`;

/** @typedef {{questionIDs: string[], choices: Record<string, number>, revision: number}} Submissions questionIDs has no anonymous question. */

/** @returns {Submissions} */
export function loadSubmissions() {
  return JSON.parse(originStorage.getItem(storageKey) ?? "null") ?? { questionIDs: [], choices: {}, revision: 0 };
}

/** @param {(submissions: Submissions) => void} update */
export function updateSubmissions(update) {
  const submissions = loadSubmissions();
  update(submissions);
  originStorage.setItem(storageKey, JSON.stringify(submissions));
}

/**
 * Returns a revision for a vote, above seenRevision and all that this browser has used.
 * @param {number} seenRevision
 */
export function takeVoteRevision(seenRevision) {
  updateSubmissions((submissions) => (submissions.revision = Math.max(submissions.revision, seenRevision) + 1));
  return loadSubmissions().revision;
}
