// The page of a rehearsal link. It waits for a rehearsal, and attends it with the core and the links of the attendee page.

import { formatError, isPermanentError, postJSON, retry, sendRequest, sleep, token } from "./api.js";
import { setText } from "./dom.js";
import { moveToServerIfBlocked } from "./local_network.js";
import { hostPeerLinks } from "./peer_links.js";
import { selectRegion } from "./regions.js";
import { getStoredSharing } from "./sharing.js";
import { tabStorage } from "./storage.js";

// The mean time between two requests for admission. It also bounds how long the page outlasts a rehearsal that is stopped early.
const pollIntervalMs = 30_000;
const choicePollIntervalMs = 1000;

/** @typedef {{meeting: string, token: string, remaining_seconds: number}} Admission Its token is empty without a rehearsal. */

/**
 * @param {string} state
 * @param {string} detail
 */
function showState(state, detail) {
  setText("state", state);
  setText("detail", detail);
}

/** @param {import("./peer_core.js").PeerStatus} status */
function showStatus({ state, refusal, peer_bytes: peerBytes, server_bytes: serverBytes, consumer_count: consumerCount }) {
  const percent = Math.round((100 * peerBytes) / Math.max(peerBytes + serverBytes, 1));
  const traffic = `${percent}% received from colleagues, sharing with ${consumerCount}. Keep this page open.`;
  showState("The rehearsal is running", state === "joined" ? traffic : refusal || "No server has answered yet.");
}

/**
 * Starts the core. It throws if a download fails.
 * @param {Admission} admission
 */
async function startWorker(admission) {
  const getJSON = async (/** @type {string} */ url) => (await sendRequest(url, { headers: { Authorization: `Bearer ${admission.token}` } })).json();
  const meeting = await getJSON("/api/meeting");
  const region = await selectRegion(meeting.regions, meeting.region);
  const { module_url: moduleURL, runtime_url: runtimeURL, config } = await getJSON(`/api/peer?${new URLSearchParams({ region: region.name })}`);
  let isServerOnly = Boolean(meeting.is_server_only);
  const worker = new Worker("/assets/rehearsal_worker.js", { type: "module" });
  const { allowsPeers, uploadLimit } = getStoredSharing(isServerOnly);
  // Another origin would lack a restriction.
  if (allowsPeers && uploadLimit === 0) void moveToServerIfBlocked(Promise.resolve(region));
  const links = new AbortController();
  const linkPort = allowsPeers ? hostPeerLinks(links.signal) : undefined;
  worker.postMessage({ moduleURL, runtimeURL, config, token: admission.token, uploadLimit, linkPort }, linkPort ? [linkPort] : []);
  await new Promise((resolve, reject) => {
    const handleEvent = (/** @type {import("./peer_worker.js").WorkerEvent} */ { status, failure, isDownloadFailure }) => {
      if (!isDownloadFailure) return resolve(status ? showStatus(status) : showState("This browser cannot take part", formatError(failure)));
      worker.terminate();
      links.abort();
      reject(new Error(failure));
    };
    // The event has no message if the worker's script has not arrived.
    worker.onerror = ({ message }) => handleEvent({ failure: message, isDownloadFailure: !message });
    worker.onmessage = ({ data }) => handleEvent(data);
  });
  // Another tab can change the choice.
  const timer = setInterval(async () => {
    isServerOnly &&= await getJSON("/api/meeting").then((latest) => Boolean(latest.is_server_only), () => true);
    const current = getStoredSharing(isServerOnly);
    if (current.allowsPeers === allowsPeers && current.uploadLimit === uploadLimit) return;
    clearInterval(timer);
    worker.terminate();
    location.reload();
  }, choicePollIntervalMs);
}

/** Returns the subject under which the report lists this tab. Many may open one link. */
function getSubject() {
  const subject = tabStorage.getItem("subject") ?? `page-${Math.random().toString(36).slice(2, 10)}`;
  tabStorage.setItem("subject", subject);
  return subject;
}

function showDelay() {
  showState("The server does not answer", "This page tries again by itself.");
}

/** Returns when a rehearsal that the page has attended is over. */
async function attendRehearsal() {
  let attendedName = "";
  for (let endTime = Infinity; performance.now() < endTime; ) {
    try {
      /** @type {Admission} */
      const admission = await postJSON("/api/rehearsal/join", { subject: getSubject() });
      if (attendedName && admission.meeting !== attendedName) return;
      if (!admission.token) {
        showState("No rehearsal is running", "Keep this page open. It joins the next one by itself.");
      } else if (!attendedName) {
        endTime = performance.now() + 1000 * admission.remaining_seconds;
        await retry(() => startWorker(admission), showDelay, AbortSignal.timeout(pollIntervalMs));
        attendedName = admission.meeting;
      }
    } catch (error) {
      if (isPermanentError(error)) throw error;
      if (!attendedName) showDelay();
    }
    await sleep(Math.min(pollIntervalMs * (0.75 + Math.random() / 2), endTime - performance.now()));
  }
}

if (token) {
  // Chromium's Energy Saver freezes a silent hidden tab unless it holds a lock.
  navigator.locks?.request("meshrelay rehearsal", { mode: "shared" }, () => new Promise(() => {})).catch(() => {});
  // A reload releases the worker and all peer connections.
  attendRehearsal().then(() => location.reload(), (error) => showState("This link does not work", formatError(error)));
} else {
  showState("Open your rehearsal link", "This page needs the link from your invitation to the rehearsal.");
}
