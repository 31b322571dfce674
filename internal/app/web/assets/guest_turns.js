// Sends what a guest's closed speaker page has left in its spool. The attendee's link does not lead to that page again.
// The requests are in the spool's database, since a browser writes localStorage to its disk up to a minute later.

import { registerResendWorker } from "./resend_client.js";
import { hasSpoolDatabase, SpoolDirectory } from "./spool_directory.js";

// It has a file for each turn, under the name of that turn's spool.
const directory = new SpoolDirectory("guest turns");
// The lifetime of a guest's token.
const maxTurnAgeMs = 3 * 60 * 60 * 1000;

/** @typedef {import("./resend_worker.js").ResendRequest & {startTimeMs: number}} Turn */

/** @param {import("./resend_worker.js").ResendRequest} request */
export function addTurn(request) {
  return directory.writeFile(request.spoolName, new TextEncoder().encode(JSON.stringify({ ...request, startTimeMs: Date.now() })), false).catch(() => {}); // The spool reports a failing disk.
}

/** @param {string} spoolName */
export function removeTurn(spoolName) {
  return directory.removeFile(spoolName).catch(() => {}); // The next page repeats the finished request.
}

/** Resolves once the service worker has the requests. While this page is open, it repeats each that has not finished. */
export async function resendTurns() {
  /** @type {Turn[]} */
  const turns = [];
  const hasExpired = (/** @type {Turn} */ turn) => Date.now() - turn.startTimeMs >= maxTurnAgeMs;
  for (const [spoolName, sizeBytes] of (await hasSpoolDatabase()) ? await directory.listFiles() : []) {
    const turn = JSON.parse(new TextDecoder().decode(await directory.readFile(spoolName, 0, sizeBytes)));
    if (hasExpired(turn)) await removeTurn(spoolName);
    else turns.push(turn);
  }
  const sendRequest = turns.length > 0 ? await registerResendWorker() : undefined;
  if (!sendRequest) return;
  turns.forEach(async (turn) => {
    while (!(await sendRequest(turn)) && !hasExpired(turn));
    await removeTurn(turn.spoolName);
  });
}
