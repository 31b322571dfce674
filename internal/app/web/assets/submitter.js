// Sends captions, questions and votes to the servers of this page's region. Each counts once, however often it is sent.

import { postJSON, RequestError, retry } from "./api.js";
import { findAnsweringServer, shuffleServers } from "./regions.js";

// After this time without a response, the page checks whether its server answers at all.
const probeDelayMs = 1000;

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
      let timer = 0;
      const abandonment = new Promise((_, reject) => {
        timer = setTimeout(async () => {
          const answeringURL = await findAnsweringServer([url, ...urls.filter((other) => other !== url)]);
          if (!timer || answeringURL === url) return;
          urls.push(...urls.splice(0, urls.indexOf(answeringURL)));
          reject(new Error("the server does not answer"));
        }, probeDelayMs);
      });
      try {
        return await Promise.race([postJSON(url + path, getBody()), abandonment]);
      } catch (error) {
        if (urls[0] === url && !(error instanceof RequestError && error.status === 429)) urls.push(...urls.splice(0, 1));
        throw error;
      } finally {
        clearTimeout(timer);
        timer = 0;
      }
    }, handleFailure, signal);
  }
}
