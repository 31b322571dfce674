// Discards the audio that has queued in a WHEP session's jitter buffers. A browser would play it late, for many seconds.

import { sleep } from "./api.js";
import { applyOffer } from "./webrtc.js";

const pollIntervalMs = 200;
// This exceeds the buffer that the longest Opus frames need.
const maxBufferDelayMs = 300;
// A path with more jitter than maxBufferDelayMs still plays for this time between two resets.
const minResetIntervalMs = 2000;

/**
 * Makes the browser create new jitter buffers, by changing each audio SSRC of the answer and restoring it. No API
 * empties a buffer, and a new session would interrupt the video.
 * @param {RTCPeerConnection} connection
 */
async function resetAudioStreams(connection) {
  const answer = connection.remoteDescription?.sdp ?? "";
  const changeSSRC = (/** @type {string} */ section) =>
    section.startsWith("m=audio") ? section.replace(/^a=ssrc:(\d+)/gm, (_, ssrc) => `a=ssrc:${(ssrc ^ 1) >>> 0}`) : section;
  for (const sdp of [answer.split(/^(?=m=)/m).map(changeSSRC).join(""), answer]) {
    await applyOffer(connection);
    await connection.setRemoteDescription({ type: "answer", sdp });
  }
}

/**
 * Runs until connection is closed. If it throws, the connection may play no audio.
 * @param {RTCPeerConnection} connection
 */
export async function discardAudioBacklogs(connection) {
  /** @type {RTCStatsReport | undefined} */
  let previous;
  for (; connection.signalingState !== "closed"; await sleep(pollIntervalMs)) {
    const report = await connection.getStats();
    const hasBacklog = [...report.values()].some(({ id, type, kind, jitterBufferDelay, jitterBufferEmittedCount }) => {
      const earlier = type === "inbound-rtp" && kind === "audio" && previous?.get(id);
      const sampleCount = earlier ? jitterBufferEmittedCount - earlier.jitterBufferEmittedCount : 0;
      return sampleCount > 0 && (1000 * (jitterBufferDelay - earlier.jitterBufferDelay)) / sampleCount > maxBufferDelayMs;
    });
    previous = hasBacklog ? undefined : report;
    if (!hasBacklog) continue;
    await resetAudioStreams(connection);
    await sleep(minResetIntervalMs);
  }
}
