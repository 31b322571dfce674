// Discards the audio that has queued in a WHEP session's jitter buffers. A browser would play it late, for many seconds.

import { sleep } from "./api.js";
import { applyOffer, getNewestSource } from "./webrtc.js";

const pollIntervalMs = 50;
const statisticsIntervalMs = 200;
// Over a longer time than maxStallMs, clock drift could resemble a stall.
const minStallMs = 200;
const maxStallMs = 60_000;
const ticksPerMs = 48;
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
 * Reports whether a track has fallen behind between two frames of one speaker. The statistics show that only after
 * maxBufferDelayMs of late audio, because they omit the time for which the output has stopped.
 * @param {RTCRtpContributingSource | undefined} earlier
 * @param {RTCRtpContributingSource | undefined} later
 */
function detectStall(earlier, later) {
  if (!earlier || earlier.source !== later?.source) return false;
  const elapsedMs = later.timestamp - earlier.timestamp;
  const playedMs = ((later.rtpTimestamp - earlier.rtpTimestamp) | 0) / ticksPerMs;
  return playedMs > 0 && elapsedMs < maxStallMs && elapsedMs - playedMs > minStallMs;
}

/**
 * Reports whether the mean delay of an audio jitter buffer between two reports exceeds maxBufferDelayMs.
 * @param {RTCStatsReport | undefined} previous
 * @param {RTCStatsReport} report
 */
function detectBacklog(previous, report) {
  return [...report.values()].some(({ id, type, kind, jitterBufferDelay, jitterBufferEmittedCount }) => {
    const earlier = type === "inbound-rtp" && kind === "audio" && previous?.get(id);
    const sampleCount = earlier ? jitterBufferEmittedCount - earlier.jitterBufferEmittedCount : 0;
    return sampleCount > 0 && (1000 * (jitterBufferDelay - earlier.jitterBufferDelay)) / sampleCount > maxBufferDelayMs;
  });
}

/**
 * Returns when connection plays audio late, or is closed.
 * @param {RTCPeerConnection} connection
 * @param {number} statisticsTime The value of performance.now() from which the statistics are read.
 */
async function waitForLateAudio(connection, statisticsTime) {
  const receivers = connection.getReceivers().filter(({ track }) => track.kind === "audio");
  /** @type {(RTCRtpContributingSource | undefined)[]} By receiver, the first entry that named its last frame. */
  const sources = [];
  /** @type {RTCStatsReport | undefined} */
  let previous;
  for (; connection.signalingState !== "closed"; await sleep(pollIntervalMs)) {
    for (const [index, source] of receivers.map(getNewestSource).entries()) {
      if (detectStall(sources[index], source)) return;
      if (source && source.rtpTimestamp !== sources[index]?.rtpTimestamp) sources[index] = source;
    }
    if (performance.now() < statisticsTime) continue;
    statisticsTime = performance.now() + statisticsIntervalMs;
    const report = await connection.getStats();
    if (detectBacklog(previous, report)) return;
    previous = report;
  }
}

/**
 * Runs until connection is closed. If it throws, the connection may play no audio.
 * @param {RTCPeerConnection} connection
 */
export async function discardAudioBacklogs(connection) {
  for (let statisticsTime = 0; ; statisticsTime = performance.now() + minResetIntervalMs) {
    await waitForLateAudio(connection, statisticsTime);
    if (connection.signalingState === "closed") return;
    await resetAudioStreams(connection);
  }
}
