// Tells the responses of /api/peer that are older than a server's retirement. That server gives them for as long as it runs.

/** @type {Set<string>} */
const retiredNames = new Set();

/**
 * Remembers the retired servers of response, and reports whether it lists none of those of any response so far.
 * @param {{server_names?: string[], retired_servers?: string[]}} response
 */
export function acceptServerList(response) {
  for (const name of response.retired_servers ?? []) retiredNames.add(name);
  return !response.server_names?.some((name) => retiredNames.has(name));
}
