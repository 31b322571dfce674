// Asks for the attendee's consent when a producer invites them on air.

import { formatError, sendRequest, token } from "./api.js";
import { loadSubmissions } from "./audience_memory.js";
import { bindButton, getElement, setText, setVisible } from "./dom.js";
import { liveText } from "./live_text.js";

const originTimeoutMs = 2000;

/** Reports whether this page's origin can open the speaker page. A guest stays there if so, since it stores their choices and receipts. */
async function isOriginAvailable() {
  const linkWorker = await navigator.serviceWorker?.getRegistration("/speaker").catch(() => undefined);
  if (linkWorker?.active) return true;
  return sendRequest("/api/options", { signal: AbortSignal.timeout(originTimeoutMs) }).then(() => true, () => false);
}

/** @param {import("./submitter.js").Submitter} submitter */
export function bindInvitation(submitter) {
  /** @type {string | undefined} */
  let invitationID;
  liveText.addEventListener("change", () => {
    const { invitations } = /** @type {import("./live_text.js").Index} */ (liveText.getValue("index") ?? {});
    invitationID = loadSubmissions().questionIDs.map((id) => invitations?.[id]).find(Boolean);
    setVisible("invitation", invitationID !== undefined);
    if (!invitationID) setText("invitation-status", "");
  });
  const showFailure = (/** @type {unknown} */ error) => setText("invitation-status", formatError(error));
  const sendReply = async (/** @type {string} */ state) => {
    const body = { id: invitationID, state };
    const link = await submitter.submitBody("/api/audience/replies", () => body, showFailure);
    setVisible("invitation", false);
    if (!link.token) return;
    const parameters = new URLSearchParams({ token: link.token, attendee_token: token });
    const origin = (await isOriginAvailable()) ? "" : link.server_url;
    // The guest returns to the audience on that origin, which lacks their choice.
    if (origin) parameters.set("upload_limit", getElement("upload-limit", HTMLSelectElement).value);
    location.assign(`${origin}/speaker#${parameters}`);
  };
  bindButton("accept-invitation", () => sendReply("accepted").catch(showFailure));
  bindButton("decline-invitation", () => sendReply("declined").catch(showFailure));
}
