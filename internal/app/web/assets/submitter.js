// Sends captions, questions and votes to the servers of this page's region. Each counts once, however often it is sent.

import { postJSON, retry } from "./api.js";
import { shuffleServers } from "./regions.js";

/** Returns 128 random bits as text. Unlike crypto.randomUUID, it needs no HTTPS. */
export function createRandomID() {
  return [...crypto.getRandomValues(new Uint8Array(16))].map((byte) => byte.toString(16).padStart(2, "0")).join("");
}

export class Submitter {
  #findRegion;
  /** @type {string[] | undefined} The first has not failed yet, or has failed least recently. */
  #serverURLs;

  /** @param {() => Promise<import("./regions.js").Region>} findRegion Called at the first submission. */
  constructor(findRegion) {
    this.#findRegion = findRegion;
  }

  /**
   * Posts to one server after another until one confirms it. It throws a permanent error, or the reason of signal.
   * @param {string} path
   * @param {() => object} getBody Called for each attempt.
   * @param {(error: unknown) => void} handleFailure
   * @param {AbortSignal} [signal]
   */
  submitBody(path, getBody, handleFailure, signal) {
    return retry(async () => {
      const urls = (this.#serverURLs ??= shuffleServers(await this.#findRegion()).filter(Boolean));
      const [url] = urls;
      return postJSON(url + path, getBody()).catch((error) => {
        if (urls[0] === url && error.status !== 429) urls.push(...urls.splice(0, 1));
        throw error;
      });
    }, handleFailure, signal);
  }
}
