// Tries a WHEP endpoint with a session that plays nothing.

import { sleep } from "./api.js";
import { createConnection, runSession, selectCodec } from "./webrtc.js";

const pollIntervalMs = 100;

/** @param {RTCPeerConnection} connection */
async function hasReceivedPayload(connection) {
  let hasPayload = false;
  (await connection.getStats()).forEach(({ type, bytesReceived }) => (hasPayload ||= type === "inbound-rtp" && bytesReceived > 0));
  return hasPayload;
}

/**
 * Reports whether a session with endpointURL connects, and whether media arrives within mediaTimeoutMs after that. It ends the session.
 * @param {string} endpointURL
 * @param {number} mediaTimeoutMs
 * @param {AbortSignal} signal
 */
export async function probeMediaPath(endpointURL, mediaTimeoutMs, signal) {
  const result = { isConnected: false, hasMedia: false };
  const connection = createConnection();
  const controller = new AbortController();
  const abort = () => controller.abort();
  const waitForMedia = async () => {
    result.isConnected = true;
    const deadline = performance.now() + mediaTimeoutMs;
    while (!result.hasMedia && !controller.signal.aborted && performance.now() < deadline) {
      await sleep(pollIntervalMs);
      result.hasMedia = await hasReceivedPayload(connection);
    }
  };
  signal.addEventListener("abort", abort);
  try {
    for (const kind of ["audio", "video"]) selectCodec(connection.addTransceiver(kind, { direction: "recvonly" }));
    await runSession(connection, endpointURL, controller.signal, () => void waitForMedia().then(abort, abort));
  } catch {
    // runSession throws at every end of a session, and result tells how far it came.
  } finally {
    signal.removeEventListener("abort", abort);
    abort();
  }
  return result;
}
