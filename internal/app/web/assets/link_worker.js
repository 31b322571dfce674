// A service worker that fetches a page and its files from another server while the link's own is down or hung. It caches nothing.
// The server appends the call of startWorker.

// The origin has originTimeoutMs to answer before another server is asked, and each further one follows after staggerMs.
const originTimeoutMs = 1500;
const staggerMs = 300;
const pagePaths = ["/", "/console", "/speaker", "/replay"];
// Once a page has one of these responses, it knows the other servers.
const startPaths = ["/api/meeting", "/api/console/session", "/api/replay"];

/**
 * Returns the first usable response of origins, which are asked in turn, or else the outcome of the first.
 * @param {Request} request
 * @param {string[]} origins
 * @returns {Promise<{origin: string, response: Response}>}
 */
async function fetchFirstResponse(request, origins) {
  const { pathname } = new URL(request.url);
  const authorization = request.headers.get("Authorization");
  const fetchFrom = async (/** @type {string} */ origin) => {
    if (origin === location.origin) return { origin, response: await fetch(request) };
    const response = await fetch(origin + pathname, { headers: authorization ? { authorization } : {} });
    // A copy has the request's URL, so the page keeps its origin.
    return { origin, response: new Response(response.body, response) };
  };
  let hasResponse = false;
  /** @type {ReturnType<typeof fetchFrom>[]} */
  const outcomes = [];
  /** @type {Promise<unknown>} */
  let turn = Promise.resolve();
  const attempts = origins.map((origin, index) => {
    const attempt = turn.then(async () => {
      if (hasResponse) throw new Error("an earlier server has answered");
      const outcome = await (outcomes[index] = fetchFrom(origin));
      if ([502, 504].includes(outcome.response.status)) throw new Error(`the reverse proxy of ${origin} reaches no server`);
      hasResponse = true;
      return outcome;
    });
    const timeout = turn.then(() => new Promise((resolve) => setTimeout(resolve, index === 0 ? originTimeoutMs : staggerMs)));
    turn = Promise.race([timeout, attempt.catch(() => {})]);
    return attempt;
  });
  return Promise.any(attempts).catch(() => outcomes[0]);
}

/** @param {string[]} serverURLs */
function startWorker(serverURLs) {
  /** @type {string | undefined} The origin that answered last. The browser discards it with an idle worker. */
  let lastOrigin;
  const startIndex = Math.floor(Math.random() * serverURLs.length);
  addEventListener("fetch", (/** @type {Event & {request?: Request, respondWith?: (response: Promise<Response>) => void}} */ event) => {
    const { request } = event;
    if (request?.method !== "GET") return;
    const { origin, pathname } = new URL(request.url);
    const isPage = request.mode === "navigate" && pagePaths.includes(pathname);
    const isFile = origin === location.origin && (pathname.startsWith("/assets/") || startPaths.includes(pathname));
    if (!isPage && (!isFile || lastOrigin === origin)) return;
    const origins = new Set([isPage ? origin : (lastOrigin ?? origin), ...serverURLs.slice(startIndex), ...serverURLs]);
    event.respondWith?.(fetchFirstResponse(request, [...origins]).then((outcome) => {
      lastOrigin = outcome.origin;
      return outcome.response;
    }));
  });
}
