// What this browser remembers of its attendee's submissions. The servers tell nobody how a person has voted.

import { token } from "./api.js";
import { Outbox } from "./outbox.js";
import { originStorage } from "./storage.js";
import { createRandomID } from "./submitter.js";

// Earlier releases stored the submissions of each link under a part of its signature.
const linkKey = `submissions_${token.slice(-10)}`;
let storageKey = linkKey;

/**
 * Selects whose submissions are used. Each sign-in gives a person another link.
 * @param {string} participantID
 */
export function selectParticipant(participantID) {
  storageKey = `submissions_${participantID}`;
}

/** @typedef {{questionIDs: string[], choices: Record<string, number>, revision: number, clientID?: string, asksAnonymously?: boolean}} Submissions questionIDs has no anonymous question. */

/** @returns {Submissions} */
export function loadSubmissions() {
  return JSON.parse(originStorage.getItem(storageKey) ?? originStorage.getItem(linkKey) ?? "null") ?? { questionIDs: [], choices: {}, revision: 0 };
}

/** @param {(submissions: Submissions) => void} update */
export function updateSubmissions(update) {
  const submissions = loadSubmissions();
  update(submissions);
  originStorage.setItem(storageKey, JSON.stringify(submissions));
}

/**
 * Returns the selected participant's outbox for POST /api/audience/ENDPOINT.
 * @param {import("./submitter.js").Submitter} submitter
 * @param {string} endpoint
 * @param {import("./storage.js").TextStorage} storage
 * @param {Pick<import("./outbox.js").OutboxOptions, "handleConfirmation" | "handleRefusal">} handlers
 * @param {string} [name] Distinguishes two outboxes of one endpoint, whose storages are the same if the browser blocks cookies.
 */
export function createOutbox(submitter, endpoint, storage, handlers, name = endpoint) {
  return new Outbox({
    storage, storageKey: `${storageKey}_${name}`, ...handlers,
    submitBody: (getBody, handleFailure) => submitter.submitBody(`/api/audience/${endpoint}`, getBody, handleFailure),
  });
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
