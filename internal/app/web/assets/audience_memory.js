// What this browser remembers of its attendee's submissions. The servers tell nobody how a person has voted.

import { token } from "./api.js";
import { originStorage } from "./storage.js";
import { createRandomID } from "./submitter.js";

// A short part of the token's signature tells links apart, and grants nothing.
const storageKey = `submissions_${token.slice(-10)}`;

/** @typedef {{questionIDs: string[], choices: Record<string, number>, revision: number, clientID?: string}} Submissions questionIDs has no anonymous question. */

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
 * Returns the fields that order a vote: this browser's ID, and a revision above seenRevision and all that it has used.
 * @param {number} seenRevision
 */
export function takeVoteOrder(seenRevision) {
  updateSubmissions((submissions) => {
    submissions.revision = Math.max(submissions.revision, seenRevision) + 1;
    submissions.clientID ??= createRandomID();
  });
  const { revision, clientID } = loadSubmissions();
  return { revision, client_id: clientID };
}
