// The console's connection, which moves to another server when the current one fails.

import { findAlternativeResponse, formatError, getJSON, getJSONWithFailover, isPermanentError, isRefusal, registerLinkWorker, RequestError, retry, selectLinkWorkerServer, sendRequest, sleep, streamState, token } from "./api.js";
import { announceTab, reopenDelayMs, watchOtherTabs } from "./console_tabs.js";
import { setText, setVisible } from "./dom.js";
import { watchLinkExpiry } from "./link_expiry.js";
import { tabStorage } from "./storage.js";

const sessionPath = "/api/console/session";
// The link worker would answer sessionPath for a dead origin from another server. It leaves a request with a query alone.
const probePath = `${sessionPath}?probe`;
const failoverDelayMs = 500;
// An isolated server may be the last that runs, so its response counts after this delay.
const isolatedServerDelayMs = 500;
// While its server is isolated, an open console probes the others at this interval.
const isolationProbeIntervalMs = 2000;
// A report waits for the transfer of every server's figures, and a rehearsal for servers that do not answer.
const readTimeoutMs = 60_000;
const commandTimeoutMs = 12_000;
const errorDurationMs = 8000;
// A browser opens six HTTP/1.1 connections to a server, and the streams of three tabs hold them all. A request that has no answer
// after this time may be waiting for one.
const connectionWaitMs = 250;
// A command is not sent again after a reload, since it could undo a later one. The streams show whether it took effect.
const unansweredCountKey = "unanswered_command_count";
const unknownOutcomeText = "A command may still take effect, so watch the list of actions before you repeat it.";

/**
 * @typedef {{key: string, label: string, explanation: string}} Reason
 * @typedef {object} Session
 * @property {string} meeting
 * @property {string} title
 * @property {string} link_meeting That of the token, which for a producer of a rebroadcast can be rebroadcast_source.
 * @property {string} rebroadcast_source Empty for an ordinary meeting.
 * @property {string} subject
 * @property {"producer" | "moderator" | "operator"} role
 * @property {number} cap_share
 * @property {string[]} server_urls
 * @property {string[]} region_names
 * @property {Reason[]} reasons
 * @property {number} max_banner_bytes
 * @property {number} server_time_ms
 * @property {number | null} expires_in_ms
 * @property {{is_isolated?: boolean}} connectivity
 */

let serverURL = location.origin;
/** @type {string[]} */
let serverURLs = [];
let errorTimer = 0;
// It is aborted when the page leaves its server, which could otherwise run an unanswered command later.
let commandController = new AbortController();
let releaseConnection = () => {};
let unansweredCount = 0;
let isUnloading = false;
// The browser fails the requests of a page that it unloads.
addEventListener("beforeunload", () => (isUnloading = true));

/** @param {number} change */
function addUnansweredCommands(change) {
  unansweredCount += change;
  if (change > 0 || !isUnloading) tabStorage.setItem(unansweredCountKey, String(unansweredCount));
}

/** @param {string} path */
const getURL = (path) => `${serverURL}/api/console/${path}`;

/**
 * Returns a link to a page of the current server. Only another origin needs the token again.
 * @param {string} path
 */
export function getPageURL(path) {
  return serverURL === location.origin ? path : `${serverURL}${path}#${new URLSearchParams({ token })}`;
}

/**
 * Sends a request to the current server. A read that fails there is repeated on another.
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 */
export async function callServer(method, path, body) {
  const sendOnce = () => {
    const signal = method === "GET" ? AbortSignal.timeout(readTimeoutMs) : AbortSignal.any([AbortSignal.timeout(commandTimeoutMs), commandController.signal]);
    return sendRequest(getURL(path), { method, body: JSON.stringify(body), headers: { "Content-Type": "application/json" }, signal });
  };
  const timer = setTimeout(() => releaseConnection(), connectionWaitMs);
  if (method !== "GET") addUnansweredCommands(1);
  try {
    return await sendOnce();
  } catch (error) {
    if (method !== "GET" || isPermanentError(error)) throw error;
    await selectServer();
    return await sendOnce();
  } finally {
    clearTimeout(timer);
    if (method !== "GET") addUnansweredCommands(-1);
  }
}

/**
 * Reports whether no server has answered the request that threw error.
 * @param {unknown} error
 */
export function isUnanswered(error) {
  return error instanceof TypeError || error instanceof DOMException || (error instanceof RequestError && error.isFromProxy && !isRefusal(error));
}

/** @param {Session} session */
const isConnected = (session) => !session.connectivity.is_isolated;

/**
 * Selects the first server, and returns its session. That is the page's origin, unless another one has later state.
 * @returns {Promise<Session>}
 */
async function openSession() {
  const first = await getJSONWithFailover(location.origin, sessionPath);
  const selected = (!isConnected(first.body) && (await findAlternativeResponse(first.body.server_urls, probePath, isConnected))) || first;
  serverURL = selected.serverURL;
  return selected.body;
}

/** Makes the server that answers first the current one. */
async function selectServer() {
  const probeServer = async (/** @type {string} */ url) => {
    if (!isConnected(await getJSON(url + probePath))) await sleep(isolatedServerDelayMs);
    return url;
  };
  // A server that refuses the token gives the cause in the next attempt.
  const selectedURL = await Promise.any(serverURLs.map(probeServer)).catch((/** @type {AggregateError} */ failure) => {
    return serverURLs[failure.errors.findIndex(isPermanentError)] ?? location.origin;
  });
  setServer(selectedURL);
}

/** @param {string} selectedURL */
function setServer(selectedURL) {
  if (selectedURL === serverURL) return;
  void selectLinkWorkerServer(selectedURL);
  commandController.abort();
  [serverURL, commandController] = [selectedURL, new AbortController()];
}

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
export async function readServer(path) {
  return (await callServer("GET", path)).json();
}

/**
 * Is readServer for a periodic read, whose failure leaves the choice of the server to followStreams.
 * @param {string} path
 */
export function pollServer(path) {
  return getJSON(getURL(path));
}

/**
 * Runs operation, and shows its error for a while. It returns whether operation succeeded.
 * @param {() => Promise<unknown>} operation
 * @param {string} [errorID] The element for the error. An open dialog covers the default.
 */
export async function runCommand(operation, errorID = "action-error") {
  clearTimeout(errorTimer);
  setText("action-error", "");
  try {
    await operation();
    return true;
  } catch (error) {
    showError(isUnanswered(error) ? `The server did not answer. ${unknownOutcomeText}` : formatError(error), errorID);
    return false;
  }
}

/**
 * Shows text for errorDurationMs.
 * @param {string} text
 * @param {string} [errorID] See runCommand.
 */
export function showError(text, errorID = "action-error") {
  clearTimeout(errorTimer);
  setText(errorID, text);
  errorTimer = setTimeout(() => setText(errorID, ""), errorDurationMs);
}

/**
 * Runs a page with its session, and replaces the page with the error that ends it.
 * @param {(session: Session) => Promise<void>} runPage
 */
export async function startPage(runPage) {
  try {
    if (!token) throw new Error("open this page with a producer's, a moderator's or an operator's link, or sign in at /sign-in?role=producer");
    const session = await retry(openSession, (error) => setText("failure", `${formatError(error)} Trying again.`));
    setText("failure", "");
    serverURLs = session.server_urls;
    registerLinkWorker();
    void watchLinkExpiry(session, () => getJSON(serverURL + sessionPath)); // The servers end the streams.
    if (Number(tabStorage.getItem(unansweredCountKey)) > 0) showError(`The page was reloaded before the server answered. ${unknownOutcomeText}`);
    addUnansweredCommands(0);
    await runPage(session);
  } catch (error) {
    for (const id of ["content", "commands", "alerts"]) setVisible(id, false);
    setText("failure", formatError(error));
  }
}

/**
 * Returns the URL of a server that is not isolated while the current one is, or undefined once signal is aborted.
 * @param {() => boolean} isIsolated
 * @param {AbortSignal} signal
 */
async function waitForConnectedServer(isIsolated, signal) {
  for (;;) {
    await sleep(isolationProbeIntervalMs);
    if (signal.aborted) return undefined;
    const response = isIsolated() && (await findAlternativeResponse(serverURLs.filter((url) => url !== serverURL), probePath, isConnected));
    if (response && isIsolated()) return response.serverURL;
  }
}

/**
 * Follows streams until an error that no other server can mend. After any other, all of them move to the
 * server that answers first. They also move if the first stream has is_isolated, and another server is not isolated.
 * @param {Record<string, (state: any) => void>} handlers The handler of each stream's path. At least one
 *     stream has an event each second. The first is opened again whenever a request may need its connection.
 * @param {() => void} handleInterruption
 * @returns {Promise<never>}
 */
export async function followStreams(handlers, handleInterruption) {
  const silenceTimeoutMs = 5000;
  for (;;) {
    const controller = new AbortController();
    const startTimer = () => setTimeout(() => controller.abort(), silenceTimeoutMs);
    let timer = startTimer();
    let isIsolated = false;
    const followStream = async (/** @type {string} */ path, /** @type {number} */ index) => {
      for (;;) {
        const release = new AbortController();
        if (index === 0) releaseConnection = () => release.abort();
        const signal = AbortSignal.any([controller.signal, release.signal]);
        let hasOtherTab = false;
        const releaseToOtherTab = () => {
          hasOtherTab = true;
          release.abort();
        };
        await streamState(getURL(path), (state) => {
          watchOtherTabs(releaseToOtherTab, signal);
          announceTab();
          clearTimeout(timer);
          timer = startTimer();
          if (index === 0) isIsolated = Boolean(state.is_isolated);
          handlers[path](state);
        }, signal).catch((error) => {
          if (controller.signal.aborted || !release.signal.aborted) throw error;
        });
        if (hasOtherTab) await sleep(reopenDelayMs);
        controller.signal.throwIfAborted();
      }
    };
    const connectedURL = waitForConnectedServer(() => isIsolated, controller.signal);
    const urlOrError = await Promise.race([...Object.keys(handlers).map(followStream), connectedURL]).catch((reason) => reason);
    clearTimeout(timer);
    controller.abort();
    if (isPermanentError(urlOrError)) throw urlOrError;
    handleInterruption();
    if (typeof urlOrError === "string") {
      setServer(urlOrError);
      continue;
    }
    await sleep(failoverDelayMs);
    await selectServer();
  }
}
