// Compares the protocol versions of an agent and the servers.

import { translate } from "./messages.js";

// A program of this version does not state it.
const unstatedVersion = 2;

/**
 * Returns a sentence that names both versions, or "" if they are equal.
 * @param {number} [agentVersion]
 * @param {number} [serverVersion]
 */
export function describeVersionMismatch(agentVersion = unstatedVersion, serverVersion = unstatedVersion) {
  if (agentVersion === serverVersion) return "";
  return translate("agent_version", { agentVersion, serverVersion });
}
