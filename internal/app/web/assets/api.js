// The HTTP API's client: the token, problem details, event streams and retries.

import { translateError } from "./error_messages.js";
import { locale, translate } from "./messages.js";
import { tabStorage } from "./storage.js";

const requestTimeoutMs = 10_000;
// Servers send a keep-alive every 4 s.
const streamTimeoutMs = 10_000;
const alternativeServerTimeoutMs = 3000;
// The link worker of an earlier release does not reply.
const linkWorkerReplyTimeoutMs = 1000;
const firstRetryDelayMs = 250;
const maxRetryDelayMs = 4000;

/** A response with an error status. */
export class RequestError extends Error {
  /**
   * @param {number} status
   * @param {string} detail
   * @param {number} retryAfterMs 0 if the response has no Retry-After header.
   * @param {Record<string, any>} [problem] The response's body.
   */
  constructor(status, detail, retryAfterMs, problem = {}) {
    super(detail);
    this.status = status;
    this.retryAfterMs = retryAfterMs;
    this.problem = problem;
    /** True if the response has no problem details, so that it is a proxy's own. */
    this.isFromProxy = false;
  }
}

/**
 * Returns the link's parameters. They move from the address bar to the tab's storage, so that a reload
 * works and a shared screen does not show the token.
 */
function readLinkParameters() {
  const fromLink = [location.hash.slice(1), location.search.slice(1)].find((text) => new URLSearchParams(text).has("token"));
  if (fromLink) {
    tabStorage.clear();
    tabStorage.setItem("link", fromLink);
    const query = new URLSearchParams([...new URLSearchParams(location.search)].filter(([name]) => name === "language" || name === "meeting")).toString();
    history.replaceState(history.state, "", location.pathname + (query && `?${query}`));
  }
  return new URLSearchParams(tabStorage.getItem("link") ?? "");
}

export const linkParameters = readLinkParameters();
// Mail programs add line breaks, and the punctuation that follows a link.
export const token = (linkParameters.get("token") ?? "").replace(/[^\w-]/g, "");
// Another link that differs only in its fragment does not load the page by itself.
addEventListener("hashchange", () => location.reload());

/**
 * Sends a request with the link's token unless options names another, and throws a RequestError for an error status.
 * @param {string} url
 * @param {RequestInit & {headers?: Record<string, string>}} [options]
 */
export async function sendRequest(url, options = {}) {
  const response = await fetch(url, {
    ...options,
    signal: options.signal ?? AbortSignal.timeout(requestTimeoutMs),
    headers: { Authorization: `Bearer ${token}`, ...options.headers },
  });
  if (response.ok) return response;
  const problem = (await response.json().catch(() => undefined)) ?? {};
  const retryAfterMs = 1000 * Number(response.headers.get("Retry-After")) || 0;
  const error = new RequestError(response.status, problem.detail ?? `the response status is ${response.status}`, retryAfterMs, problem);
  throw Object.assign(error, { isFromProxy: !problem.detail });
}

/**
 * @param {string} url
 * @returns {Promise<any>}
 */
export async function getJSON(url) {
  return (await sendRequest(url)).json();
}

/**
 * Returns the first JSON response to path from one of serverURLs for which isUsable is true, or undefined.
 * @param {string[]} serverURLs
 * @param {string} path
 * @param {(body: any) => boolean} [isUsable]
 * @returns {Promise<{serverURL: string, body: any} | undefined>}
 */
export function findAlternativeResponse(serverURLs, path, isUsable = () => true) {
  const queryServer = async (/** @type {string} */ serverURL) => {
    const body = await (await sendRequest(serverURL + path, { signal: AbortSignal.timeout(alternativeServerTimeoutMs) })).json();
    if (!isUsable(body)) throw new Error(`the response of ${serverURL} is not usable`);
    return { serverURL, body };
  };
  return Promise.any(serverURLs.map(queryServer)).catch(() => undefined);
}

/**
 * Returns the JSON response to path from serverURL. A partitioned server may have missed the start of the link's meeting, so
 * its refusal names other servers, whose response is returned instead. If all fail, it throws the error of serverURL.
 * @param {string} serverURL
 * @param {string} path
 */
export async function getJSONWithFailover(serverURL, path) {
  try {
    return { serverURL, body: await getJSON(serverURL + path) };
  } catch (error) {
    const response = error instanceof RequestError && (await findAlternativeResponse(error.problem.alternative_server_urls ?? [], path));
    if (!response) throw error;
    return response;
  }
}

/** Returns the response of /api/meeting. */
export async function requestMeeting() {
  return (await getJSONWithFailover("", "/api/meeting")).body;
}

/**
 * @param {string} url
 * @param {object} body
 * @returns {Promise<any>}
 */
export async function postJSON(url, body) {
  return (await sendRequest(url, { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) })).json();
}

/**
 * Passes each server-sent event's JSON to handleState, and throws when the stream ends or stalls.
 * EventSource cannot send a token.
 * @param {string} url
 * @param {(state: any) => void} handleState
 * @param {AbortSignal} [signal]
 * @returns {Promise<never>}
 */
export async function streamState(url, handleState, signal) {
  const controller = new AbortController();
  const abort = () => controller.abort();
  signal?.addEventListener("abort", abort);
  let timer = setTimeout(abort, streamTimeoutMs);
  try {
    // Firefox would wait for the cache entry of another tab's unfinished response.
    const response = await sendRequest(url, { cache: "no-store", signal: controller.signal });
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    for (let buffer = ""; ; ) {
      const result = await reader?.read();
      if (!result || result.done) throw new Error("the event stream ended");
      clearTimeout(timer);
      timer = setTimeout(abort, streamTimeoutMs);
      const events = (buffer + result.value).split("\n\n");
      buffer = events.pop() ?? "";
      for (const event of events) {
        if (event.startsWith("data: ")) handleState(JSON.parse(event.slice("data: ".length)));
      }
    }
  } finally {
    clearTimeout(timer);
    signal?.removeEventListener("abort", abort);
    abort();
  }
}

/**
 * Reports whether repeating the request that threw error cannot succeed. Only a server can tell: a proxy refuses requests while it
 * limits a rate, scans a file or reloads its routes.
 * @param {unknown} error
 * @returns {error is RequestError}
 */
export function isPermanentError(error) {
  return error instanceof RequestError && error.status < 500 && error.retryAfterMs === 0 && !error.isFromProxy;
}

/**
 * Reports whether the request that threw error had no effect. After any other error its outcome is unknown: a server answers 503 for
 * what it has stored alone, and a proxy answers 502 or 504 for what it has forwarded.
 * @param {unknown} error
 */
export function isRefusal(error) {
  return error instanceof RequestError && error.status < 500;
}

/** @param {number} durationMs */
export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/**
 * Calls operation until it succeeds, with jittered exponential backoff or the server's retry hint. It
 * throws a permanent error, or the reason of signal.
 * @template T
 * @param {() => Promise<T>} operation
 * @param {(error: unknown) => void} handleFailure
 * @param {AbortSignal} [signal]
 * @returns {Promise<T>}
 */
export async function retry(operation, handleFailure, signal) {
  for (let delayMs = firstRetryDelayMs; ; delayMs = Math.min(2 * delayMs, maxRetryDelayMs)) {
    signal?.throwIfAborted();
    const startTime = performance.now();
    try {
      return await operation();
    } catch (error) {
      signal?.throwIfAborted();
      if (isPermanentError(error)) throw error;
      handleFailure(error);
      if (performance.now() - startTime > 2 * maxRetryDelayMs) delayMs = firstRetryDelayMs;
      await sleep((error instanceof RequestError ? error.retryAfterMs : 0) + delayMs * (0.5 + Math.random()));
    }
  }
}

/**
 * Returns a sentence for a link that was opened early, in the user's time zone.
 * @param {string} [startTime]
 */
export function describeStart(startTime) {
  if (!startTime) return translate("start_unknown");
  const format = new Intl.DateTimeFormat(locale, { weekday: "long", year: "numeric", month: "long", day: "numeric", hour: "numeric", minute: "2-digit", timeZoneName: "short" });
  const time = format.format(new Date(startTime));
  return Date.parse(startTime) > Date.now() ? translate("start_future", { time }) : translate("start_past", { time });
}

/**
 * Returns the message of error as a sentence.
 * @param {unknown} error
 */
export function formatError(error) {
  if (error instanceof RequestError && error.problem.meeting_title) return `${error.problem.meeting_title}: ${describeStart(error.problem.start_time)}`;
  return translateError(error instanceof Error ? error.message.replace(/^not possible now: /, "") : String(error));
}

/** Lets this origin's links open while its server is down. Browsers refuse that without HTTPS, and some in a private window. */
export function registerLinkWorker() {
  navigator.serviceWorker?.register("/link_worker.js").catch(() => {});
}

/** Lets this page's own requests use the link worker too, for a page that waits for its meeting. */
export function useLinkWorker() {
  if (navigator.serviceWorker?.controller) return;
  registerLinkWorker();
  void navigator.serviceWorker?.ready.then(({ active }) => active?.postMessage("claim"));
}

/**
 * Makes the link worker fetch this page's files from serverURL first. It would otherwise wait for the server that answered last, which may be hung.
 * @param {string} serverURL
 */
export async function selectLinkWorkerServer(serverURL) {
  const worker = navigator.serviceWorker?.controller;
  if (!worker) return;
  const { port1, port2 } = new MessageChannel();
  worker.postMessage(serverURL, [port2]);
  await Promise.race([new Promise((resolve) => (port1.onmessage = resolve)), sleep(linkWorkerReplyTimeoutMs)]);
  port1.close();
}
