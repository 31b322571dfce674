// Asks for the attendee's consent when a producer invites them on air.

import { sendRequest, token } from "./api.js";
import { createOutbox, loadSubmissions } from "./audience_memory.js";
import { bindButton, getElement, setText, setVisible } from "./dom.js";
import { liveText } from "./live_text.js";
import { translate } from "./messages.js";
import { openUnframedPage } from "./portal.js";
import { tabStorage } from "./storage.js";

const originTimeoutMs = 2000;
const replyKey = "reply";

/** Reports whether this page's origin can open the speaker page. A guest stays there if so, since it stores their choices and receipts. */
async function isOriginAvailable() {
  const linkWorker = await navigator.serviceWorker?.getRegistration("/speaker").catch(() => undefined);
  if (linkWorker?.active) return true;
  return sendRequest("/api/options", { signal: AbortSignal.timeout(originTimeoutMs) }).then(() => true, () => false);
}

/**
 * Opens the speaker page if the response to a reply has a link.
 * @param {{server_url?: string, token?: string}} link
 */
async function openGuestLink(link) {
  if (!link.token) return;
  const parameters = new URLSearchParams({ token: link.token, attendee_token: token });
  const origin = (await isOriginAvailable()) ? "" : link.server_url;
  // The guest returns to the audience on that origin, which lacks their choice.
  if (origin) parameters.set("upload_limit", getElement("upload-limit", HTMLSelectElement).value);
  openUnframedPage(`${origin}/speaker#${parameters}`, (url) => location.assign(url));
}

/**
 * Returns the function that shows the invitation. The caller uses it when this browser has learned the ID of a question.
 * @param {import("./submitter.js").Submitter} submitter
 */
export function bindInvitation(submitter) {
  /** @type {string | undefined} The invitation that awaits a reply. */
  let invitationID;
  /** @type {string | undefined} The meeting's state lists it for a moment after its confirmation. */
  let answeredID;
  // The meeting's state stops listing an accepted invitation, so only the stored reply leads a reloaded page to the guest's link.
  const outbox = createOutbox(submitter, "replies", tabStorage, {
    handleConfirmation: (body, link) => {
      answeredID = body.id;
      return outbox.findRequest(replyKey)?.body.state === "accepted" && openGuestLink(link);
    },
  });
  const renderInvitation = () => {
    const { invitations } = /** @type {import("./live_text.js").Index} */ (liveText.getValue("index") ?? {});
    invitationID = loadSubmissions().questionIDs.map((id) => invitations?.[id]).find((id) => id && id !== answeredID);
    const stored = outbox.findRequest(replyKey);
    const request = stored && (stored.outcome === "sending" || (invitationID ?? stored.body.id) === stored.body.id) ? stored : undefined;
    setVisible("invitation", invitationID !== undefined || request?.body.state === "accepted");
    setText("invitation-status", !request ? "" : request.outcome === "sending" ? `${translate("invitation_sending")} ${request.reason}` : `${translate("invitation_unknown")} ${request.reason}`);
  };
  const sendReply = (/** @type {string} */ state) => {
    const request = outbox.findRequest(replyKey);
    // "No, thanks" only closes an invitation whose acceptance has failed.
    if (!invitationID && request?.outcome !== "sending" && state === "declined") return outbox.discardRequest(replyKey);
    outbox.sendRequest(replyKey, { id: invitationID ?? request?.body.id, state });
  };
  for (const source of [liveText, outbox]) source.addEventListener("change", renderInvitation);
  outbox.resumeRequests();
  bindButton("accept-invitation", () => sendReply("accepted"));
  bindButton("decline-invitation", () => sendReply("declined"));
  return renderInvitation;
}
