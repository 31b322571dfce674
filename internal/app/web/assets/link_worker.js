// A service worker that fetches a page and its files from another server while the link's own is down or hung. It caches nothing.
// The server appends the call of startWorker.

// The origin has originTimeoutMs to answer before another server is asked, and a server that has just answered has busyTimeoutMs.
// The wait for each further one doubles from staggerMs, because a join storm slows all servers, and each attempt costs a TLS handshake.
const originTimeoutMs = 1500;
const busyTimeoutMs = 15_000;
const staggerMs = 1000;
const pagePaths = ["/", "/console", "/speaker", "/replay"];
// Once a page has one of these responses, it knows the other servers.
const startPaths = ["/api/meeting", "/api/console/session", "/api/replay"];

/**
 * Reports whether response is a reverse proxy's own. A server's 429 or 503 has a retry hint.
 * @param {Response} response
 */
function isProxyFailure({ status, headers }) {
  return status === 502 || status === 504 || ((status === 429 || status === 503) && !headers.has("Retry-After"));
}

/**
 * Returns the first usable response of origins, which are asked in turn, or else the outcome of the first.
 * @param {Request} request
 * @param {string[]} origins
 * @param {number} firstTimeoutMs
 * @returns {Promise<{origin: string, response: Response}>}
 */
async function fetchFirstResponse(request, origins, firstTimeoutMs) {
  const { pathname, search } = new URL(request.url);
  const authorization = request.headers.get("Authorization");
  // A busy server answers only a request for HTML with a page that reloads itself.
  const headers = { ...(authorization && { authorization }), ...(request.mode === "navigate" && { accept: "text/html" }) };
  const controllers = new Map(origins.map((origin) => [origin, new AbortController()]));
  const fetchFrom = async (/** @type {string} */ origin) => {
    if (origin === location.origin) return { origin, response: await fetch(request) };
    const response = await fetch(origin + pathname + (request.mode === "navigate" ? search : ""), { headers, signal: controllers.get(origin)?.signal });
    // A copy has the request's URL, so the page keeps its origin.
    return { origin, response: new Response(response.body, response) };
  };
  let hasResponse = false;
  /** @type {ReturnType<typeof fetchFrom>[]} */
  const outcomes = [];
  let pendingCount = 0;
  const getStaggerMs = () => staggerMs * 2 ** Math.max(pendingCount - 2, 0);
  /** @type {Promise<unknown>} */
  let turn = Promise.resolve();
  const attempts = origins.map((origin, index) => {
    const attempt = turn.then(async () => {
      if (hasResponse) throw new Error("an earlier server has answered");
      pendingCount++;
      const outcome = await (outcomes[index] = fetchFrom(origin)).finally(() => pendingCount--);
      if (isProxyFailure(outcome.response)) throw new Error(`the reverse proxy of ${origin} reaches no server`);
      if (!hasResponse) controllers.forEach((controller, other) => other !== origin && controller.abort());
      hasResponse = true;
      return outcome;
    });
    const timeout = turn.then(() => new Promise((resolve) => setTimeout(resolve, index === 0 ? firstTimeoutMs : getStaggerMs())));
    turn = Promise.race([timeout, attempt.catch(() => {})]);
    return attempt;
  });
  return Promise.any(attempts).catch(() => outcomes[0]);
}

/** @param {string[]} serverURLs */
function startWorker(serverURLs) {
  /** @type {string | undefined} The origin that answered last. The browser discards it with an idle worker. */
  let lastOrigin;
  // The servers of a region are listed together, and fail together.
  const shuffledURLs = serverURLs.map((url) => ({ url, key: Math.random() })).sort((left, right) => left.key - right.key).map(({ url }) => url);
  // A page names a server that answers, or, while it waits for its meeting, asks to use the worker without a reload.
  addEventListener("message", ({ data, ports }) => {
    if (data === "claim") return /** @type {any} */ (globalThis).clients.claim();
    if (data === location.origin || serverURLs.includes(data)) lastOrigin = data;
    ports[0]?.postMessage(undefined);
  });
  addEventListener("fetch", (/** @type {Event & {request?: Request, respondWith?: (response: Promise<Response>) => void}} */ event) => {
    const { request } = event;
    if (request?.method !== "GET") return;
    const { origin, pathname, search } = new URL(request.url);
    const isPage = request.mode === "navigate" && pagePaths.includes(pathname);
    // A page repeats its start request until the meeting opens, so an earlier answer of the origin proves nothing.
    const isFile = origin === location.origin && (startPaths.includes(pathname + search) || (pathname.startsWith("/assets/") && lastOrigin !== origin));
    if (!isPage && !isFile) return;
    const origins = new Set([isPage ? origin : (lastOrigin ?? origin), ...shuffledURLs]);
    event.respondWith?.(fetchFirstResponse(request, [...origins], !isPage && lastOrigin ? busyTimeoutMs : originTimeoutMs).then((outcome) => {
      lastOrigin = outcome.origin;
      return outcome.response;
    }));
  });
}
