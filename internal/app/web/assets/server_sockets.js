// Opens the core's WebSockets. A browser allows one pending handshake for each IP address and port (RFC 6455, section 4.1), so behind one
// reverse proxy or forward proxy the dial to a hung server blocks all others. journal/decisions/real-networks.md has the options.

// A socket is checked once it has been pending together with an earlier one for this long.
const checkDelayMs = 200;
// TCP, TLS and the upgrade take three round trips. A name lookup takes another.
const handshakeRoundTripCount = 5;
// A server has this long, or twice as long as another needed, to answer a ping.
const minPingTimeoutMs = 400;
const requestTimeoutMs = 1000;
const maxPingTimeoutMs = 3000;

/** @type {Set<WebSocket>} In the order of their creation. */
const sockets = new Set();

/** @param {number} durationMs */
const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

/** @param {WebSocket} socket */
const isPending = (socket) => socket.readyState === WebSocket.CONNECTING;

/**
 * Reports whether the server of socket answers a request, which does not wait for any handshake.
 * @param {WebSocket} socket
 * @param {number} timeoutMs
 */
function isAnswering(socket, timeoutMs) {
  const url = new URL("/api/ping", socket.url.replace(/^ws/, "http"));
  return fetch(url, { cache: "no-store", signal: AbortSignal.timeout(timeoutMs) }).then(({ ok }) => ok, () => false);
}

/**
 * Closes those of earlierSockets that may block socket, and whose servers do not answer while that of socket does.
 * @param {WebSocket} socket
 * @param {WebSocket[]} earlierSockets
 * @param {string} connectedURL
 */
async function unblockSocket(socket, earlierSockets, connectedURL) {
  const isBlocked = () => isPending(socket) && earlierSockets.some(isPending);
  await sleep(checkDelayMs);
  if (!isBlocked()) return;
  // Servers delay handshakes during a join burst. A ping to each would then double the handshakes that they pay for.
  const queryTime = performance.now();
  const response = await fetch(`${connectedURL}/api/handshakes`, { cache: "no-store", signal: AbortSignal.timeout(requestTimeoutMs) }).catch(() => undefined);
  if (response?.status === 503) return;
  if (response) await sleep((handshakeRoundTripCount - 1) * (performance.now() - queryTime) - checkDelayMs);
  if (!isBlocked()) return;
  const pingTime = performance.now();
  const suspects = earlierSockets.filter(isPending).map((earlier) => ({ earlier, answer: isAnswering(earlier, 2 * maxPingTimeoutMs) }));
  if (!(await isAnswering(socket, maxPingTimeoutMs))) return;
  const elapsedMs = performance.now() - pingTime;
  const timeout = sleep(Math.max(minPingTimeoutMs - elapsedMs, elapsedMs));
  await Promise.all(suspects.map(async ({ earlier, answer }) => {
    if (!(await Promise.race([answer, timeout])) && isPending(earlier) && isPending(socket)) earlier.close();
  }));
}

/**
 * Returns a new WebSocket. The core takes the closing of a blocking one for a refused connection.
 * @param {string} url
 * @param {string} protocol
 * @param {string} connectedURL A server to which this browser has a connection, so that a request costs no handshake.
 */
export function openServerSocket(url, protocol, connectedURL) {
  const socket = new WebSocket(url, protocol);
  for (const other of sockets) if (!isPending(other)) sockets.delete(other);
  if (sockets.size > 0) void unblockSocket(socket, [...sockets], connectedURL);
  sockets.add(socket);
  return socket;
}

/**
 * Returns true if the server at url admits attendees, and false if it is down. The result is undefined if it is not ready or does not answer in time.
 * @param {string} url
 * @param {number} timeoutMs
 * @param {string} token lets the server charge its answer to the egress budget
 * @returns {Promise<boolean | undefined>}
 */
export async function checkServer(url, timeoutMs, token = "") {
  const signal = AbortSignal.timeout(timeoutMs);
  try {
    const response = await fetch(`${url}/api/admission`, { method: "POST", body: token, signal });
    return response.ok && ((await response.json()).is_admitting || undefined);
  } catch {
    return signal.aborted ? undefined : false;
  }
}
