// The way from a server's page to the page of the agent on this machine.
//
// A public page may not call a loopback address without a permission prompt, but it may navigate to
// one. Navigating without an agent would strand the user on an error page. So a click first opens the
// agent's hello page in a small window, which answers with a message if the agent runs.

import { linkParameters, token } from "./api.js";
import { formatPageLink } from "./languages.js";
import { translate } from "./messages.js";
import { describeVersionMismatch } from "./version.js";

const helloTimeoutMs = 2000;

/** A server has verified the token before this is shown, so it has no character that a shell interprets. */
export const quotedLink = `"${location.origin}/#token=${token}"`;

/**
 * Returns the pages that can take over from a server's, the preferred first. A speaker uses the speaker
 * program if that runs, and otherwise has the attendee agent start it. The link's parameters agent and
 * speaker override the ports.
 * @param {{role: string, agent_port: number, speaker_port: number}} meeting
 */
function listAgentPages(meeting) {
  const getOrigin = (/** @type {string} */ parameter, /** @type {number} */ port) => `http://127.0.0.1:${Number(linkParameters.get(parameter)) || port}`;
  const agentOrigin = getOrigin("agent", meeting.agent_port);
  return meeting.role === "speaker" ? [`${getOrigin("speaker", meeting.speaker_port)}/`, `${agentOrigin}/speak`] : [`${agentOrigin}/`];
}

/**
 * @param {Window} popup
 * @param {string} origin
 * @returns {Promise<{protocolVersion?: number} | undefined>}
 */
function waitForHello(popup, origin) {
  return new Promise((resolve) => {
    setTimeout(() => resolve(undefined), helloTimeoutMs);
    addEventListener("message", (event) => {
      if (event.origin === origin && event.source === popup) resolve({ protocolVersion: event.data?.protocol_version });
    });
  });
}

/**
 * Returns the first of pageURLs at whose origin an agent of this deployment runs, with that agent's version,
 * or undefined. Call it in a gesture's handler, which may open only one window.
 * @param {string[]} pageURLs
 */
async function findAgent(pageURLs) {
  /** @type {Window | null} */
  let popup = null;
  try {
    for (const pageURL of pageURLs) {
      const { origin } = new URL(pageURL);
      if (popup) popup.location.href = `${origin}/hello`;
      else popup = open(`${origin}/hello`, "_blank", "popup,width=320,height=120");
      const hello = popup && (await waitForHello(popup, origin));
      if (hello) return { pageURL, ...hello };
    }
    return undefined;
  } finally {
    popup?.close();
  }
}

/**
 * @param {string} pageURL
 * @param {string} regionName
 * @param {string} [uploadLimit] The user's choice under Sharing.
 */
export function navigateToAgent(pageURL, regionName, uploadLimit) {
  const parameters = new URLSearchParams({ token, region: regionName, ...(uploadLimit && { upload_limit: uploadLimit }) });
  location.replace(formatPageLink(pageURL, parameters));
}

/**
 * Moves to the agent's page and returns "", or returns why it cannot. Call it in a gesture's handler.
 * @param {import("./attendee.js").Meeting} meeting
 * @param {Promise<import("./regions.js").Region>} region
 * @param {import("./sharing.js").SharingControl} [sharing]
 */
export async function openAgent(meeting, region, sharing) {
  const agent = await findAgent(listAgentPages(meeting));
  if (!agent) return translate("agent_missing");
  const mismatch = describeVersionMismatch(agent.protocolVersion, meeting.protocol_version);
  const { name } = await region;
  // The choice can change during the search.
  if (!mismatch && (!sharing || sharing.allowsPeers())) navigateToAgent(agent.pageURL, name, sharing?.getChoice());
  return mismatch;
}
