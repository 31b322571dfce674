// Sends what a guest's closed speaker page has left in its spool. The attendee's link does not lead to that page again.

import { registerResendWorker } from "./resend_client.js";
import { originStorage } from "./storage.js";

const storageKey = "guest-turns";
// The lifetime of a guest's token.
const maxTurnAgeMs = 3 * 60 * 60 * 1000;

/** @typedef {import("./resend_worker.js").ResendRequest & {startTimeMs: number}} Turn */

/** @returns {Turn[]} */
function loadTurns() {
  return JSON.parse(originStorage.getItem(storageKey) ?? "[]");
}

/** @param {(turns: Turn[]) => Turn[]} update */
function updateTurns(update) {
  try {
    originStorage.setItem(storageKey, JSON.stringify(update(loadTurns().filter(({ startTimeMs }) => Date.now() - startTimeMs < maxTurnAgeMs))));
  } catch {
    // The speaker page reports a full storage.
  }
}

/** @param {import("./resend_worker.js").ResendRequest} request */
export function addTurn(request) {
  updateTurns((turns) => [...turns.filter(({ spoolName }) => spoolName !== request.spoolName), { ...request, startTimeMs: Date.now() }]);
}

/** @param {string} spoolName */
export function removeTurn(spoolName) {
  updateTurns((turns) => turns.filter((turn) => turn.spoolName !== spoolName));
}

/** Resolves once the service worker has the requests. While this page is open, it repeats each that has not finished. */
export async function resendTurns() {
  updateTurns((turns) => turns); // Removes the expired ones.
  const turns = loadTurns();
  const sendRequest = turns.length > 0 ? await registerResendWorker() : undefined;
  if (!sendRequest) return;
  turns.forEach(async (turn) => {
    while (!(await sendRequest(turn)) && Date.now() - turn.startTimeMs < maxTurnAgeMs);
    removeTurn(turn.spoolName);
  });
}
