// Decides when a WHEP session loses so many packets that the page should try another server.

// The path is lossy after minLossySampleCount samples in a row, in each of which minLossShare of the audio was lost.
const sampleIntervalMs = 1000;
const minLossShare = 0.1;
const minLossySampleCount = 5;
// TCP turns loss into delay. A sample then needs this jitter of the video, and a gap in the audio.
const minJitterSeconds = 0.01;
// The loss may be on the viewer's own link, so the hold between two moves doubles.
const minHoldMs = 60_000;
const maxHoldMs = 16 * 60_000;

/** @param {RTCStatsReport} [report] */
function summarizeReport(report) {
  const counts = { audio: 0, lostAudio: 0, concealedSample: 0, video: 0, videoNack: 0, videoJitter: 0, isTCP: false };
  report?.forEach((entry) => {
    const { type, kind, packetsReceived = 0, packetsLost = 0, nackCount = 0, jitter = 0 } = entry;
    if (type === "inbound-rtp" && kind === "audio") {
      counts.audio += packetsReceived + packetsLost;
      counts.lostAudio += packetsLost;
      counts.concealedSample += entry.concealedSamples - entry.silentConcealedSamples || 0;
    } else if (type === "inbound-rtp") {
      counts.video += packetsReceived;
      counts.videoNack += nackCount;
      counts.videoJitter = Math.max(counts.videoJitter, jitter);
    } else if (type === "candidate-pair" && entry.nominated) {
      counts.isTCP = report.get(entry.remoteCandidateId)?.protocol === "tcp";
    }
  });
  return counts;
}

export class PathLossMonitor {
  #counts = summarizeReport();
  #lossySampleCount = 0;
  #nextSampleTime = 0;
  #holdMs = minHoldMs;

  /**
   * Takes a sample if one is due, and reports whether the earlier ones show a lossy path.
   * @param {import("./player.js").Player} player
   */
  pollIsLossy(player) {
    if (!player.isConnected) {
      this.#counts = summarizeReport();
      this.#lossySampleCount = 0;
    } else if (performance.now() >= this.#nextSampleTime) {
      this.#nextSampleTime = performance.now() + sampleIntervalMs;
      player.getStatistics().then((report) => this.#addSample(report));
    }
    return this.#lossySampleCount >= minLossySampleCount;
  }

  /** Starts the hold that follows a move to another server. */
  noteMove() {
    this.#lossySampleCount = 0;
    this.#nextSampleTime = performance.now() + this.#holdMs;
    this.#holdMs = Math.min(2 * this.#holdMs, maxHoldMs);
  }

  /** @param {RTCStatsReport} [report] */
  #addSample(report) {
    const [previous, current] = [this.#counts, summarizeReport(report)];
    const lostCount = current.lostAudio - previous.lostAudio;
    // Audio that never reached the server also counts as lost. Video has no such gaps in its sequence numbers.
    const isVideoIntact = current.video > previous.video && current.videoNack === previous.videoNack;
    // Discarding an audio backlog restarts the audio counts at 0. A sample without new audio shows neither loss nor its absence.
    const audioCount = current.audio - previous.audio;
    const isLossy = audioCount > 0 && lostCount >= minLossShare * audioCount && !isVideoIntact;
    const isDelayed = current.isTCP && current.videoJitter >= minJitterSeconds && current.concealedSample !== previous.concealedSample;
    if (isLossy || isDelayed) this.#lossySampleCount++;
    else if (audioCount > 0) this.#lossySampleCount = 0;
    this.#counts = current;
  }
}
