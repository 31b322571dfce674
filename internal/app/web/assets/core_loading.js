// Loads the worker of an attendee's or a speaker's core.

import { getJSONWithFailover } from "./api.js";
import { findAnsweringServer, shuffleServers } from "./regions.js";

/** @param {string} regionName */
export const getPeerPath = (regionName) => `/api/peer?${new URLSearchParams({ region: regionName })}`;

/**
 * Starts to download the worker's scripts, which only this page's origin can supply.
 * @param {string} scriptPath
 */
export function createWorker(scriptPath) {
  const worker = new Worker(scriptPath, { type: "module" });
  /** @type {Promise<import("./peer_worker.js").WorkerEvent>} */
  const firstEvent = new Promise((resolve) => {
    // The event has no message if the worker's script has not arrived.
    worker.onerror = ({ message }) => resolve({ failure: message, isDownloadFailure: !message });
    worker.onmessage = ({ data }) => data.hasScripts || resolve(data);
  });
  return { worker, firstEvent };
}

/**
 * Returns a worker that has compiled the module, with the response of /api/peer. It throws if a download fails. A failure
 * that another attempt would repeat is part of the result.
 * @param {import("./regions.js").Region} region
 * @param {() => ReturnType<typeof createWorker>} takeWorker
 * @param {string} [extraQuery]
 */
export async function loadWorker(region, takeWorker, extraQuery = "") {
  const answeringURL = await findAnsweringServer([...new Set([location.origin, ...shuffleServers(region)])]);
  const { serverURL, body: response } = await getJSONWithFailover(answeringURL, getPeerPath(region.name) + extraQuery);
  const { worker, firstEvent } = takeWorker();
  const moduleURL = serverURL + response.module_url;
  worker.postMessage({ moduleURL, runtimeURL: serverURL + response.runtime_url });
  const { failure, isDownloadFailure } = await firstEvent;
  if (!isDownloadFailure) return { response, moduleURL, worker, failure };
  worker.terminate();
  throw new Error(failure);
}
