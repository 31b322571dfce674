// Chromium's Local Network Access: a page from a public address needs a permission to reach a private one. That affects a public link
// whose servers have private addresses in the office, and in future the connections to colleagues.

import { linkParameters } from "./api.js";
import { formatPageLink } from "./languages.js";
import { translate } from "./messages.js";
import { pingServer, shuffleServers } from "./regions.js";

// A page that has not connected within this time may be waiting for the browser's prompt.
const promptDelayMs = 3000;

/** @type {PermissionStatus | undefined} It stays undefined in a browser without that permission. */
let permission;
const queryPermission = (/** @type {string} */ name) => navigator.permissions.query({ name: /** @type {PermissionName} */ (name) });
// Chromium 142 has one permission for loopback and private addresses.
const permissionQuery = Promise.resolve("local-network").then(queryPermission).catch(() => queryPermission("local-network-access")).then((status) => (permission = status), () => {});

/** @param {import("./regions.js").Region} region */
const isOriginInRegion = (region) => region.server_urls.includes(location.origin);

/**
 * Returns a function that, for a page that has not reached any server of region, says what the user can do about the permission, or "".
 * @param {Promise<import("./regions.js").Region> | undefined} region
 */
export function createLocalNetworkHint(region) {
  const startTime = performance.now();
  let mayNeedPermission = false;
  void region?.then((selected) => (mayNeedPermission = !isOriginInRegion(selected)));
  return () => {
    if (!mayNeedPermission || !permission || permission.state === "granted") return "";
    if (permission.state === "denied") return translate("local_network_servers");
    return performance.now() - startTime < promptDelayMs ? "" : translate("local_network_prompt");
  };
}

/** Returns why colleagues in this office may be unreachable, or "". */
export function describeLocalNetworkDenial() {
  return permission?.state === "denied" ? translate("local_network_peers") : "";
}

/**
 * Opens this page from a server of region if the permission is or becomes denied, and none of them can be reached. A navigation needs
 * no permission, and neither does a page from a private address.
 * @param {Promise<import("./regions.js").Region>} region
 * @param {() => Record<string, string>} [getParameters] Returns what the other origin's storage lacks.
 */
export async function moveToServerIfBlocked(region, getParameters) {
  await permissionQuery;
  const selected = await region;
  const serverURLs = shuffleServers({ ...selected, fallback_server_urls: [] }).filter(Boolean);
  if (!permission || isOriginInRegion(selected) || serverURLs.length === 0) return;
  const moveIfBlocked = async () => {
    if (permission?.state !== "denied" || (await Promise.any(serverURLs.map((url) => pingServer(url))).catch(() => false))) return;
    location.replace(formatPageLink(serverURLs[0] + location.pathname, new URLSearchParams({ ...Object.fromEntries(linkParameters), ...getParameters?.() })));
  };
  permission.addEventListener("change", moveIfBlocked);
  await moveIfBlocked();
}
