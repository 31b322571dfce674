// Plays a WHEP endpoint: the active speaker, thumbnails and up to three voices.

import { sleep } from "./api.js";
import { discardAudioBacklogs } from "./audio_backlog.js";
import { createElement } from "./dom.js";
import { createTrackCanvas } from "./track_canvas.js";
import { createConnection, getNewestSource, runSession, selectCodec } from "./webrtc.js";

const audioTrackCount = 3;
// Each packet's CSRC is the speaker ID, plus this flag for thumbnail video.
const thumbnailSourceFlag = 1 << 16;
// While a picture is still, its track carries a padding packet at least every 2.5 s.
const videoTimeoutMs = 4000;
const stillTimeoutMs = 250;
const talkingTimeoutMs = 700;
const talkingLevel = 0.01;
// A media element without a frame delays the document's load event, so a session waits for that event for up to this time.
const loadTimeoutMs = 2000;

/**
 * @typedef {object} Picture
 * @property {number} speakerID
 * @property {boolean} isReduced
 * @property {number} ageMs Time since the last frame or padding packet.
 */

/**
 * @typedef {object} Sources
 * @property {(Picture | undefined)[]} pictures What each tile shows.
 * @property {number[]} talkingIDs The speakers who are talking, most recent first.
 */

/** One track and the element that plays it. */
class Output {
  /** @type {RTCRtpReceiver | undefined} */
  receiver;
  source = 0;
  rtpTimestamp = -1;
  lastFrameTime = -Infinity;
  #packetCount = 0;
  #nextCountTime = 0;

  /** @param {HTMLMediaElement} element */
  constructor(element, isReduced = false) {
    this.element = element;
    this.drawTrack = isReduced ? createTrackCanvas(element) : undefined;
  }

  /** @param {RTCRtpTransceiver} transceiver */
  attach(transceiver) {
    selectCodec(transceiver);
    this.receiver = transceiver.receiver;
    if (this.drawTrack) this.drawTrack(transceiver.receiver.track);
    else this.element.srcObject = new MediaStream([transceiver.receiver.track]);
  }

  /** An ended track shows black, so its last frame no longer counts. */
  detach() {
    this.receiver = undefined;
    this.lastFrameTime = -Infinity;
  }

  /** Notes the source of the newest frame, and reports whether that frame is new. */
  pollSource() {
    const newest = getNewestSource(this.receiver);
    if (!newest || newest.rtpTimestamp === this.rtpTimestamp) return false;
    this.source = newest.source;
    this.rtpTimestamp = newest.rtpTimestamp;
    this.lastFrameTime = performance.now();
    return true;
  }

  /** Renews the last frame if packets have arrived since the last poll, which keeps a still picture visible. */
  async pollPacketCount() {
    const [receiver, now] = [this.receiver, performance.now()];
    if (!receiver || this.lastFrameTime === -Infinity || now - this.lastFrameTime < stillTimeoutMs || now < this.#nextCountTime) return;
    this.#nextCountTime = now + stillTimeoutMs;
    const report = await receiver.getStats().catch(() => undefined);
    report?.forEach(({ type, packetsReceived }) => {
      if (type !== "inbound-rtp" || receiver !== this.receiver || packetsReceived === this.#packetCount) return;
      this.#packetCount = packetsReceived;
      this.lastFrameTime = Math.max(this.lastFrameTime, now);
    });
  }
}

export class Player {
  /** Whether the browser waits for a gesture before it plays sound. */
  isSoundBlocked = false;
  isConnected = false;
  /** @type {RTCPeerConnection | undefined} The newest session's. */
  #connection;
  #videos;
  #audios;
  /** @type {Map<number, number>} The last time at which each speaker was heard. */
  #talkTimes = new Map();
  /** Called when the first element has begun to show another speaker. */
  handleSpeakerChange = () => {};

  /** @param {HTMLVideoElement[]} videoElements The active speaker's element, then the thumbnails'. */
  constructor(videoElements) {
    this.#videos = videoElements.map((element, index) => new Output(Object.assign(element, { muted: true, autoplay: true, playsInline: true }), index > 0));
    this.#watchMainSource(0);
    this.#audios = Array.from({ length: audioTrackCount }, () => new Output(document.body.appendChild(createElement("audio", ""))));
    if (document.readyState === "complete") for (const { element } of this.#audios) element.srcObject = new MediaStream();
    this.startSound();
  }

  /**
   * Plays one session, and throws when it ends.
   * @param {string} endpointURL
   * @param {AbortSignal} signal
   * @param {() => void} [handleConnected]
   */
  async play(endpointURL, signal, handleConnected) {
    if (document.readyState !== "complete") await Promise.race([new Promise((resolve) => addEventListener("load", resolve, { once: true })), sleep(loadTimeoutMs)]);
    const connection = createConnection();
    this.#connection = connection;
    this.isConnected = false;
    for (const output of this.#audios) output.attach(connection.addTransceiver("audio", { direction: "recvonly" }));
    for (const output of this.#videos) output.attach(connection.addTransceiver("video", { direction: "recvonly" }));
    this.startSound();
    const controller = new AbortController();
    const abort = () => controller.abort();
    signal.addEventListener("abort", abort);
    if (signal.aborted) abort();
    try {
      await runSession(connection, endpointURL, controller.signal, () => {
        this.isConnected = true;
        discardAudioBacklogs(connection).catch(abort);
        handleConnected?.();
      });
    } finally {
      signal.removeEventListener("abort", abort);
      // A session whose request to a hung server times out can end after its successor has connected.
      if (this.#connection === connection) {
        this.isConnected = false;
        for (const output of [...this.#audios, ...this.#videos]) output.detach();
      }
    }
  }

  /** @param {number} shownSource That of the first element's last frame. */
  #watchMainSource(shownSource) {
    const [main] = this.#videos;
    /** @type {HTMLVideoElement} */ (main.element).requestVideoFrameCallback?.(() => {
      main.pollSource();
      if (main.source !== shownSource) this.handleSpeakerChange();
      this.#watchMainSource(main.source);
    });
  }

  /** Returns the statistics of the newest session, or undefined. */
  async getStatistics() {
    return this.#connection?.getStats().catch(() => undefined);
  }

  /** Returns the time since the last frame of any track, or Infinity. */
  getMediaAgeMs() {
    this.getSources();
    return performance.now() - Math.max(...[...this.#audios, ...this.#videos].map((output) => output.lastFrameTime));
  }

  /** Tries to start the sound. In a gesture's handler it succeeds. */
  startSound() {
    this.isSoundBlocked = false;
    for (const { element } of [...this.#audios, ...this.#videos]) {
      if (element.srcObject) element.play().catch((error) => (this.isSoundBlocked ||= error.name === "NotAllowedError"));
    }
  }

  /** @param {number} volume 0 to 1. */
  setVolume(volume) {
    for (const { element } of this.#audios) Object.assign(element, { volume, muted: volume === 0 });
  }

  /**
   * Returns what each video element shows now, and who is talking, most recent first. Call it several
   * times a second.
   * @returns {Sources}
   */
  getSources() {
    const now = performance.now();
    for (const output of this.#audios) {
      // Browsers that report no level count every packet as speech.
      if (output.pollSource() && (output.receiver?.getSynchronizationSources()[0]?.audioLevel ?? 1) > talkingLevel) this.#talkTimes.set(output.source, now);
    }
    const pictures = this.#videos.map((output) => {
      output.pollSource();
      output.pollPacketCount();
      const ageMs = now - output.lastFrameTime;
      return ageMs < videoTimeoutMs ? { speakerID: output.source & ~thumbnailSourceFlag, isReduced: output.source >= thumbnailSourceFlag, ageMs } : undefined;
    });
    const talkers = [...this.#talkTimes].filter(([, time]) => now - time < talkingTimeoutMs).sort((left, right) => right[1] - left[1]);
    return { pictures, talkingIDs: talkers.map(([speakerID]) => speakerID) };
  }
}
