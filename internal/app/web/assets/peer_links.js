// The main thread's part of the links to neighbors. A peer connection cannot leave this thread, so it is created here on
// the worker's request, and only its channel moves to the worker. Media never waits for the main thread.

/**
 * Chromium refuses a page's 501st peer connection, and counts closed ones until the garbage collector has found them. This
 * thread allocates too little to start it, so after every COLLECTION_INTERVAL connections a buffer that is never touched does.
 */
const COLLECTION_INTERVAL = 50;
const COLLECTION_TRIGGER_BYTES = 128 << 20;

/**
 * Returns the port for `PeerOptions.linkPort`, or undefined if this browser cannot move a data channel to a worker.
 * @param {AbortSignal} [signal] Closes the port and all its connections.
 * @returns {MessagePort | undefined}
 */
export function hostPeerLinks(signal) {
  if (!canTransferChannels()) return undefined;
  const { port1: port, port2: workerPort } = new MessageChannel();
  /** @type {Map<number, RTCPeerConnection>} */
  const connections = new Map();

  /** @param {number} id @param {boolean} isOfferer @param {string[]} stunServers */
  async function openAssociation(id, isOfferer, stunServers) {
    // With a pool, an answerer gathers candidates before the offer has arrived.
    const connection = new RTCPeerConnection({
      iceServers: stunServers.map((address) => ({ urls: `stun:${address}` })), iceCandidatePoolSize: isOfferer ? 0 : 1,
    });
    connections.set(id, connection);
    // A channel can be transferred only in the task that creates it.
    const channel = connection.createDataChannel("", { negotiated: true, id: 0, ordered: false, maxRetransmits: 0 });
    port.postMessage({ id, channel }, [channel]);
    connection.onicecandidate = ({ candidate }) => port.postMessage({ id, sdp: connection.localDescription?.sdp, isComplete: !candidate });
    connection.onconnectionstatechange = () => {
      if (connection.connectionState === "failed") port.postMessage({ id });
    };
    if (isOfferer) await connection.setLocalDescription();
  }

  port.onmessage = async ({ data: { id, isOfferer, stunServers, remote } }) => {
    try {
      if (stunServers) {
        await openAssociation(id, isOfferer, stunServers);
      } else if (remote) {
        await connections.get(id)?.setRemoteDescription(remote);
        if (remote.type === "offer") await connections.get(id)?.setLocalDescription();
      } else {
        connections.get(id)?.close();
        connections.delete(id);
        if (id % COLLECTION_INTERVAL === 0) new ArrayBuffer(COLLECTION_TRIGGER_BYTES);
      }
    } catch {
      port.postMessage({ id }); // The core treats it as a failed dial.
    }
  };
  signal?.addEventListener("abort", () => {
    port.onmessage = null;
    port.close();
    for (const connection of connections.values()) connection.close();
  });
  return workerPort;
}

function canTransferChannels() {
  let connection;
  try {
    connection = new RTCPeerConnection();
    const channel = connection.createDataChannel("");
    new MessageChannel().port1.postMessage(channel, [channel]);
    return true;
  } catch {
    return false;
  } finally {
    connection?.close();
  }
}
