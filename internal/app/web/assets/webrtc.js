// The client side of WHIP and WHEP.

import { RequestError, sendRequest } from "./api.js";

const connectTimeoutMs = 10_000;

/** A session that was accepted and did not connect. */
export class MediaPathError extends Error {}

/** Returns a connection without STUN servers: the gateway's own candidates are always reachable. */
export function createConnection() {
  return new RTCPeerConnection({ bundlePolicy: "max-bundle" });
}

/**
 * Restricts a transceiver to the meeting's codec, which also keeps the offer small.
 * @param {RTCRtpTransceiver} transceiver
 */
export function selectCodec(transceiver) {
  const kind = transceiver.receiver.track.kind;
  const codecs = (RTCRtpReceiver.getCapabilities(kind)?.codecs ?? []).filter(
    ({ mimeType, sdpFmtpLine = "" }) =>
      mimeType === "audio/opus" || (mimeType === "video/H264" && sdpFmtpLine.includes("packetization-mode=1") && sdpFmtpLine.includes("profile-level-id=42e0")),
  );
  if (codecs.length === 0) throw new RequestError(422, "this browser does not support H.264 and Opus in WebRTC. Use another browser", 0);
  transceiver.setCodecPreferences?.(codecs);
}

/**
 * Adds stereo=1 to the Opus parameters of the sections that only receive. Without it in its own
 * description, Chromium decodes to mono, and it has no API for that parameter.
 * @param {string} offer
 */
function requestStereo(offer) {
  const editSection = (/** @type {string} */ section) => {
    const payloadType = section.match(/^a=rtpmap:(\d+) opus\//im)?.[1];
    if (!payloadType || !section.includes("a=recvonly") || /[ ;]stereo=/.test(section)) return section;
    return section.replace(new RegExp(`^a=fmtp:${payloadType} [^\r\n]*`, "m"), "$&;stereo=1");
  };
  return offer.split(/^(?=m=)/m).map(editSection).join("");
}

/** @param {RTCPeerConnection} connection */
export async function applyOffer(connection) {
  await connection.setLocalDescription({ type: "offer", sdp: requestStereo((await connection.createOffer()).sdp ?? "") });
}

/**
 * Returns the CSRC entry of the last frame that receiver has played.
 * @param {RTCRtpReceiver | undefined} receiver
 */
export function getNewestSource(receiver) {
  return receiver?.getContributingSources().sort((left, right) => right.timestamp - left.timestamp).at(0);
}

/**
 * Runs one WHIP or WHEP session, and throws when it ends for any reason. It closes connection.
 * @param {RTCPeerConnection} connection A connection with all its transceivers.
 * @param {string} endpointURL
 * @param {AbortSignal} signal Ends the session.
 * @param {(sessionID: string) => void} handleConnected
 * @param {import("./frame_socket.js").FrameSocket} [frameSocket] Continues the session after it has lost its path.
 * @param {(sessionID: string) => void} [handleCreated] Runs before either end can report the session as connected.
 * @returns {Promise<never>}
 */
export async function runSession(connection, endpointURL, signal, handleConnected, frameSocket, handleCreated) {
  let sessionURL = "";
  const deleteSession = () => {
    if (sessionURL) sendRequest(sessionURL, { method: "DELETE", keepalive: true }).catch(() => {});
  };
  addEventListener("pagehide", deleteSession);
  try {
    await applyOffer(connection);
    const response = await sendRequest(endpointURL, { method: "POST", headers: { "Content-Type": "application/sdp" }, body: connection.localDescription?.sdp });
    sessionURL = new URL(response.headers.get("Location") ?? "", response.url).href;
    const sessionID = sessionURL.split("/").pop() ?? "";
    handleCreated?.(sessionID);
    await connection.setRemoteDescription({ type: "answer", sdp: await response.text() });
    return await waitForEnd(connection, signal, () => handleConnected(sessionID)).catch(async (error) => {
      if (frameSocket && !signal.aborted && !(error instanceof MediaPathError) && ["disconnected", "failed"].includes(connection.connectionState)) {
        await Promise.race([frameSocket.continueSession(sessionURL), new Promise((resolve) => signal.addEventListener("abort", resolve))]);
      }
      throw error;
    });
  } finally {
    removeEventListener("pagehide", deleteSession);
    connection.close();
    deleteSession();
  }
}

/**
 * @param {RTCPeerConnection} connection
 * @param {AbortSignal} signal
 * @param {() => void} handleConnected
 * @returns {Promise<never>}
 */
function waitForEnd(connection, signal, handleConnected) {
  const transport = connection.getReceivers()[0]?.transport;
  const listeners = new AbortController();
  /** @type {Promise<never>} */
  const ended = new Promise((_, reject) => {
    const port = connection.remoteDescription?.sdp.match(/^a=candidate:(?:\S+ ){5}(\d+)/m)?.[1];
    const pathError = new MediaPathError(`the media connection to port ${port} failed. A firewall or this browser's settings may block it`);
    const timer = setTimeout(() => reject(pathError), connectTimeoutMs);
    let isConnected = false;
    const checkState = () => {
      // The gateway's goodbye closes the DTLS transport long before ICE notices.
      if (signal.aborted || transport?.state === "closed" || ["disconnected", "failed", "closed"].includes(connection.connectionState)) {
        clearTimeout(timer);
        reject(isConnected || signal.aborted ? new Error("the media connection ended") : pathError);
      } else if (connection.connectionState === "connected" && !isConnected) {
        clearTimeout(timer);
        isConnected = true;
        handleConnected();
      }
    };
    connection.addEventListener("connectionstatechange", checkState, { signal: listeners.signal });
    transport?.addEventListener("statechange", checkState, { signal: listeners.signal });
    signal.addEventListener("abort", checkState, { signal: listeners.signal });
    checkState();
  });
  return ended.finally(() => listeners.abort());
}
