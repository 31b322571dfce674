// Tells the responses of /api/peer that are older than a server's retirement. That server gives them for as long as it runs.

import { findAlternativeResponse } from "./api.js";

/** @typedef {{config: string, server_names?: string[], retired_servers?: string[], other_region_urls?: string[]}} ServerList */

/** @type {Set<string>} */
const retiredNames = new Set();

/**
 * Remembers the retired servers of response, and reports whether it lists none of those of any response so far.
 * @param {ServerList} response
 */
export function acceptServerList(response) {
  for (const name of response.retired_servers ?? []) retiredNames.add(name);
  return !response.server_names?.some((name) => retiredNames.has(name));
}

/**
 * Returns the response to path of a random server of another region, if one of the servers of current is retired. Otherwise it
 * returns undefined, since other regions may lag in anything but retirements.
 * @param {ServerList} current
 * @param {string} path
 * @returns {Promise<ServerList | undefined>}
 */
export async function findRetirement(current, path) {
  const urls = current.other_region_urls ?? [];
  const response = urls.length > 0 ? await findAlternativeResponse([urls[Math.floor(Math.random() * urls.length)]], path, acceptServerList) : undefined;
  return acceptServerList(current) ? undefined : response?.body;
}
