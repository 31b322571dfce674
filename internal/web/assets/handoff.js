// The way from a server's page to the page of the agent on this machine.
//
// A public page may not call a loopback address without a permission prompt, but it may navigate to
// one. Navigating without an agent would strand the user on an error page. So a click first opens the
// agent's hello page in a small window, which answers with a message if the agent runs.

import { linkParameters, token } from "./api.js";

const helloTimeoutMs = 2000;

/**
 * Returns the origin of the agent. A link's agent parameter overrides the port.
 * @param {number} defaultPort
 */
export function getAgentOrigin(defaultPort) {
  return `http://127.0.0.1:${Number(linkParameters.get("agent")) || defaultPort}`;
}

/**
 * Reports whether an agent of this deployment runs at origin. Call it in a gesture's handler.
 * @param {string} origin
 * @returns {Promise<boolean>}
 */
export function detectAgent(origin) {
  const popup = open(`${origin}/hello`, "_blank", "popup,width=320,height=120");
  if (!popup) return Promise.resolve(false);
  return new Promise((resolve) => {
    /** @param {boolean} isFound */
    const finish = (isFound) => {
      popup.close();
      resolve(isFound);
    };
    setTimeout(() => finish(false), helloTimeoutMs);
    addEventListener("message", (event) => event.origin === origin && event.source === popup && finish(true));
  });
}

/**
 * @param {string} origin
 * @param {string} regionName
 */
export function navigateToAgent(origin, regionName) {
  location.replace(`${origin}/#${new URLSearchParams({ token, region: regionName })}`);
}
