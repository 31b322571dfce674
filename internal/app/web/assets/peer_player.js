// The main thread's part of playback in the page: the audio output and the tiles' video targets.

import { createElement } from "./dom.js";
import { Tile } from "./tile.js";

/** @type {(new (options: {kind: string}) => MediaStreamTrack & {writable: WritableStream<VideoFrame>}) | undefined} */
const TrackGenerator = /** @type {any} */ (globalThis).MediaStreamTrackGenerator;
// A context that may play leaves the state "suspended" within this time.
const audioStartTimeoutMs = 1000;
// Firefox's getter of outputLatency queries the audio device on the main thread, and can deadlock with the audio threads.
const canReadOutputLatency = !navigator.userAgent.includes("Gecko/");
const assumedOutputLatencySeconds = 0.04;

/**
 * Returns a tile and the target that the worker draws it on. In Chromium a canvas costs half as much again as a track. A thumbnail
 * still gets one, for the reason in track_canvas.js.
 * @param {boolean} isThumbnail
 * @returns {{tile: Tile, target: import("./video_decoding.js").VideoTarget}}
 */
function createVideoOutput(isThumbnail) {
  const tile = new Tile();
  if (TrackGenerator && !isThumbnail) {
    const track = new TrackGenerator({ kind: "video" });
    Object.assign(tile.video, { muted: true, autoplay: true, playsInline: true, srcObject: new MediaStream([track]) });
    return { tile, target: track.writable };
  }
  const canvas = createElement("canvas", "");
  tile.video.replaceWith(canvas);
  return { tile, target: canvas.transferControlToOffscreen() };
}

export class PeerPlayer {
  isConnected = false;
  /** @type {import("./player.js").Sources} The worker's last report. */
  sources = { pictures: [], talkingIDs: [] };
  #context = new AudioContext({ sampleRate: 48_000, latencyHint: "interactive" });
  #volume = new GainNode(this.#context);
  #startTime = performance.now();
  #mixerAttemptCount = 0;

  /** @param {number} tileCount */
  constructor(tileCount) {
    const outputs = Array.from({ length: tileCount }, (_, index) => createVideoOutput(index > 0));
    this.tiles = outputs.map(({ tile }) => tile);
    this.videoTargets = outputs.map(({ target }) => target);
    this.#volume.connect(this.#context.destination);
    // Without this, an iPhone's ring switch mutes Web Audio.
    Object.assign(/** @type {any} */ (navigator).audioSession ?? {}, { type: "playback" });
    this.#context.suspend().catch(() => {}); // The lobby needs no output device.
  }

  /**
   * Starts the mixer, which takes its blocks from port.
   * @param {MessagePort} port
   */
  async startMixer(port) {
    // A worklet remembers that a URL has failed.
    await this.#context.audioWorklet.addModule(`/assets/audio_mixer.js?attempt=${this.#mixerAttemptCount++}`);
    const mixer = new AudioWorkletNode(this.#context, "audio-mixer", { numberOfInputs: 0, outputChannelCount: [2] });
    mixer.port.postMessage(port, [port]);
    mixer.connect(this.#volume);
  }

  getOutputLatencyMs() {
    const outputLatency = canReadOutputLatency ? (this.#context.outputLatency ?? 0) : assumedOutputLatencySeconds;
    return 1000 * (this.#context.baseLatency + outputLatency);
  }

  /** Whether the browser waits for a gesture before it plays sound. */
  get isSoundBlocked() {
    return this.#context.state !== "running" && performance.now() - this.#startTime > audioStartTimeoutMs;
  }

  /** Tries to start the sound. In a gesture's handler it succeeds. */
  startSound() {
    this.#startTime = performance.now();
    this.#context.resume().catch(() => {}); // isSoundBlocked reports the failure.
  }

  /** @param {number} volume 0 to 1. */
  setVolume(volume) {
    this.#volume.gain.value = volume;
  }

  getSources() {
    return this.sources;
  }

  close() {
    this.#context.close();
  }
}
