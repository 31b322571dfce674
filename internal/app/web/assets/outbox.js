// Requests whose outcome can be unknown. Each is stored before it is sent, and a reloaded page sends it again until a server settles it.
// So each must be idempotent. journal/decisions/outbox.md has the reasons.

import { formatError, isRefusal, RequestError } from "./api.js";

/**
 * @typedef {object} StoredRequest
 * @property {any} body
 * @property {number} unansweredCount The attempts that may have taken effect, with those for the bodies that body has replaced.
 * @property {string} [refusal] Why the attempts have ended without a confirmation.
 */

/**
 * @typedef {object} RequestState
 * @property {string} key
 * @property {any} body
 * @property {"sending" | "refused" | "unknown"} outcome "unknown" is a refusal after an attempt that may have taken effect.
 * @property {string} reason The refusal, or while sending the last failure, as a sentence. It can be empty.
 */

/**
 * @typedef {object} OutboxOptions
 * @property {import("./storage.js").TextStorage} storage
 * @property {string} storageKey
 * @property {(getBody: () => object, handleFailure: (error: unknown) => void) => Promise<any>} submitBody Repeats the request until it
 *   returns the response, or throws a permanent error. It calls getBody before each attempt, and handleFailure after each other failure.
 * @property {(body: any, response: any) => unknown} handleConfirmation The request stays stored until its result has resolved.
 * @property {(body: any, problem: Record<string, any>) => object | void} [handleRefusal] Can return a body to send instead.
 */

/** Holds at most one request for each key, until it is confirmed, replaced or discarded. It dispatches "change". */
export class Outbox extends EventTarget {
  #options;
  /** @type {Map<string, string>} The last failure of each key that this page is sending, or "". */
  #failures = new Map();

  /** @param {OutboxOptions} options */
  constructor(options) {
    super();
    this.#options = options;
    addEventListener("storage", ({ key }) => key === options.storageKey && this.dispatchEvent(new Event("change")));
  }

  /** Sends the requests that an earlier page has left. A server that has stored one confirms it also when it refuses new ones. */
  resumeRequests() {
    for (const { key, body, outcome } of this.listRequests()) if (outcome !== "refused") this.sendRequest(key, body);
  }

  /**
   * Stores body in place of the request with key. It is sent once the attempt for that one has ended.
   * @param {string} key
   * @param {object} body
   */
  sendRequest(key, body) {
    const isSending = this.#failures.has(key);
    this.#failures.set(key, "");
    this.#updateRequest(key, (old) => ({ body, unansweredCount: old?.unansweredCount ?? 0 }));
    if (!isSending) void this.#settleRequest(key);
  }

  /** @param {string} key */
  discardRequest(key) {
    this.#updateRequest(key, () => undefined);
  }

  /** @returns {RequestState[]} The oldest first. */
  listRequests() {
    return [...this.#loadRequests()].map(([key, { body, unansweredCount, refusal }]) => {
      const outcome = refusal === undefined ? "sending" : unansweredCount > 0 ? "unknown" : "refused";
      return { key, body, outcome, reason: refusal ?? this.#failures.get(key) ?? "" };
    });
  }

  /** @param {string} key */
  findRequest(key) {
    return this.listRequests().find((request) => request.key === key);
  }

  /** @returns {Map<string, StoredRequest>} */
  #loadRequests() {
    return new Map(JSON.parse(this.#options.storage.getItem(this.#options.storageKey) ?? "[]"));
  }

  /**
   * Reads the storage anew, since another tab can send the same requests.
   * @param {string} key
   * @param {(old: StoredRequest | undefined) => StoredRequest | undefined} update
   */
  #updateRequest(key, update) {
    const requests = this.#loadRequests();
    const request = update(requests.get(key));
    if (request) requests.set(key, request);
    else requests.delete(key);
    this.#options.storage.setItem(this.#options.storageKey, JSON.stringify([...requests]));
    this.dispatchEvent(new Event("change"));
  }

  /** @param {string} key */
  async #settleRequest(key) {
    const { submitBody, handleConfirmation, handleRefusal } = this.#options;
    for (let request = this.findRequest(key); request?.outcome === "sending"; request = this.findRequest(key)) {
      let sentBody = request.body;
      const isSent = (/** @type {StoredRequest} */ { body }) => JSON.stringify(body) === JSON.stringify(sentBody);
      const addUnanswered = (/** @type {number} */ count) => this.#updateRequest(key, (old) => old && { ...old, unansweredCount: old.unansweredCount + count });
      const getBody = () => {
        addUnanswered(1);
        return (sentBody = this.findRequest(key)?.body ?? sentBody);
      };
      const handleFailure = (/** @type {unknown} */ error) => {
        this.#failures.set(key, formatError(error));
        addUnanswered(isRefusal(error) ? -1 : 0);
      };
      try {
        const response = await submitBody(getBody, handleFailure);
        // Without the request, another tab has settled it or a later one.
        if (this.findRequest(key)) await handleConfirmation(sentBody, response);
        addUnanswered(-1);
        this.#updateRequest(key, (old) => (old && !isSent(old) ? old : undefined));
      } catch (error) {
        addUnanswered(isRefusal(error) ? -1 : 0);
        this.#updateRequest(key, (old) => {
          if (!old || !isSent(old)) return old;
          const body = error instanceof RequestError && handleRefusal?.(sentBody, error.problem);
          return body ? { ...old, body } : { ...old, refusal: formatError(error) };
        });
      }
    }
    this.#failures.delete(key);
  }
}
