// Selects the region that is nearest to this browser, and a server that answers.

import { sleep } from "./api.js";

const probeTimeoutMs = 3000;
// The first request pays for the TCP and TLS handshakes.
const probeCount = 3;
// A server has this time to answer before the next one is also asked.
const probeStaggerMs = 500;

/**
 * @typedef {object} Region
 * @property {string} name
 * @property {string[]} server_urls
 * @property {string[]} [fallback_server_urls]
 */

/**
 * Returns the servers of region from a random one on, which spreads viewers evenly, and then those of its fallback region.
 * @param {Region} region
 */
export function shuffleServers(region) {
  return [region.server_urls, region.fallback_server_urls ?? []].flatMap((urls) => {
    const startIndex = Math.floor(Math.random() * urls.length);
    return [...urls.slice(startIndex), ...urls.slice(0, startIndex)];
  });
}

/**
 * Throws unless the server or agent at url answers within timeoutMs. An error status is that of a reverse proxy.
 * @param {string} url
 */
export async function pingServer(url, timeoutMs = probeTimeoutMs) {
  const response = await fetch(`${url}/api/ping`, { cache: "no-store", signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw new Error(`${url}/api/ping returned status ${response.status}, expected 204`);
  return response;
}

/**
 * Returns one of urls that answers, preferring the earlier ones, or else the first.
 * @param {string[]} urls
 */
export async function findAnsweringServer(urls) {
  if (urls.length === 1) return urls[0];
  let hasAnswer = false;
  const probeServer = async (/** @type {string} */ url, /** @type {number} */ index) => {
    if (index > 0) await sleep(index * probeStaggerMs);
    if (!hasAnswer) await pingServer(url);
    hasAnswer = true;
    return url;
  };
  return Promise.any(urls.map(probeServer)).catch(() => urls[0]);
}

/**
 * Returns the least round-trip time to the first server of region that answers, or Infinity.
 * @param {Region} region
 */
async function measureRoundTripMs(region) {
  for (const url of shuffleServers({ ...region, fallback_server_urls: [] })) {
    try {
      let leastMs = Infinity;
      for (let index = 0; index < probeCount; index++) {
        const startTime = performance.now();
        await pingServer(url);
        leastMs = Math.min(leastMs, performance.now() - startTime);
      }
      return leastMs;
    } catch {
      continue;
    }
  }
  return Infinity;
}

/**
 * Returns the region named assignedName, or else the one with the least round-trip time.
 * @param {Region[]} regions
 * @param {string} assignedName
 * @param {boolean} [isUrgent] Selects the first region to answer, and so waits for no server that is down.
 */
export async function selectRegion(regions, assignedName, isUrgent = false) {
  const assigned = regions.length === 1 ? regions[0] : regions.find(({ name }) => name === assignedName);
  if (assigned) return assigned;
  const pingRegion = (/** @type {Region} */ region) => region.server_urls.filter(Boolean).map((url) => pingServer(url).then(() => region));
  if (isUrgent) return Promise.any(regions.flatMap(pingRegion)).catch(() => regions[0]);
  const roundTrips = await Promise.all(regions.map(measureRoundTripMs));
  return regions[roundTrips.indexOf(Math.min(...roundTrips))];
}
