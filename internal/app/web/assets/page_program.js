// The speaker program that runs in this page. The core is in speaker_worker.js.

import { findAlternativeResponse, retry, sleep, token } from "./api.js";
import { createWorker, getPeerPath, loadWorker } from "./core_loading.js";
import { createElement } from "./dom.js";
import { FramePlayer } from "./frame_player.js";

// Saving needs two known servers, so the page asks for the region's servers more often while it lacks one.
const refreshIntervalMs = 10_000;
const urgentRefreshIntervalMs = 2000;
// In this time the core saves its last media, and reports that no more follows. An export is unverified without that report.
const leaveDurationMs = 400;

/** @type {(new (options: {track: MediaStreamTrack}) => {readable: ReadableStream<VideoFrame>}) | undefined} */
const TrackProcessor = /** @type {any} */ (globalThis).MediaStreamTrackProcessor;

/**
 * Returns a VideoInput. The worker times the requests to a port, since a hidden tab's own timers are slow.
 * @param {MediaStreamTrack} track
 */
function openFrames(track) {
  if (TrackProcessor) return new TrackProcessor({ track }).readable;
  const video = Object.assign(createElement("video", ""), { muted: true, playsInline: true, srcObject: new MediaStream([track]) });
  video.play().catch(() => {}); // The track has ended.
  const { port1: port, port2: workerPort } = new MessageChannel();
  port.onmessage = () => {
    try {
      const picture = new VideoFrame(video, { timestamp: 0 });
      port.postMessage(picture, [picture]);
    } catch {
      port.postMessage(null); // The element has no picture yet.
    }
  };
  return workerPort;
}

export class PageProgram {
  player = new FramePlayer(1);
  tiles = this.player.tiles;
  #meeting;
  #region;
  #audioChannel = new MessageChannel();
  /** @type {Worker | undefined} */
  #worker;
  /** @type {import("./speaker_core.js").SpeakerCoreStatus | undefined} */
  #status;
  #sessionCount = 0;
  #leaveTime = -Infinity;

  /**
   * @param {import("./speaker.js").Meeting} meeting
   * @param {import("./regions.js").Region} region
   */
  constructor(meeting, region) {
    this.#meeting = meeting;
    this.#region = region;
    // The player's session type would end an iPhone's capture.
    Object.assign(/** @type {any} */ (navigator).audioSession ?? {}, { type: "play-and-record" });
  }

  /** @type {import("./speaker.js").Program["runProgram"]} */
  async runProgram(capture, handleState) {
    const scriptPath = "/assets/speaker_worker.js";
    const [{ response, worker, failure }] = await Promise.all([
      retry(() => loadWorker(this.#region, () => createWorker(scriptPath)), () => {}),
      retry(() => this.#connectAudio(capture.sound), () => {}),
    ]);
    if (failure !== undefined) throw new Error(failure);
    const audioPort = this.#audioChannel.port2;
    /** @type {import("./speaker_worker.js").SpeakerStart} */
    const start = { config: response.config, token, spoolName: response.spool_name, bitrates: this.#meeting.bitrates, audioPort, playback: this.player.workerInput };
    worker.postMessage(start, [audioPort, ...this.player.getTransferables()]);
    this.#worker = worker;
    this.player.startSound();
    addEventListener("beforeunload", (event) => this.#status?.state.saved_lag_ms && event.preventDefault());
    addEventListener("pagehide", () => {
      while (performance.now() < this.#leaveTime + leaveDurationMs); // The worker ends when this handler returns.
    });
    void this.#refreshConfig();
    await new Promise((_, reject) => {
      worker.onerror = (event) => {
        event.preventDefault();
        reject(new Error(event.message.replace(/^(Uncaught )?\w*Error: /, "")));
      };
      worker.onmessage = (/** @type {MessageEvent<import("./speaker_worker.js").SpeakerEvent>} */ { data }) => {
        if (data.speakerStatus) handleState((this.#status = data.speakerStatus).state);
      };
    }).finally(() => worker.terminate());
  }

  /** @param {AudioNode} sound */
  async #connectAudio(sound) {
    await sound.context.audioWorklet.addModule("/assets/audio_capture.js");
    const node = new AudioWorkletNode(sound.context, "audio-capture", { numberOfOutputs: 0, channelCount: 1, channelCountMode: "explicit" });
    node.port.postMessage(this.#audioChannel.port1, [this.#audioChannel.port1]);
    sound.connect(node);
  }

  async #refreshConfig() {
    for (let waitedMs = urgentRefreshIntervalMs; ; waitedMs += urgentRefreshIntervalMs) {
      await sleep(urgentRefreshIntervalMs);
      if (!this.#status?.lacks_server && waitedMs < refreshIntervalMs) continue;
      waitedMs = 0;
      const response = await findAlternativeResponse(this.#region.server_urls.filter(Boolean), getPeerPath(this.#region.name));
      if (response) this.#sendCommand({ config: response.body.config });
    }
  }

  /** @param {import("./speaker_worker.js").SpeakerCommand} command */
  #sendCommand(command) {
    this.#worker?.postMessage(command, Object.values(command.video ?? {}).filter((input) => input !== null));
  }

  /** @type {import("./speaker.js").Program["publishCapture"]} */
  async publishCapture(capture, signal) {
    /** @type {Record<string, MediaStreamTrack | undefined>} */
    const sentTracks = {};
    const sendTracks = () => {
      for (const [name, track] of Object.entries({ camera: capture.getCameraTrack(), screen: capture.tracks.screen })) {
        if (track === sentTracks[name] || track?.readyState === "ended") continue;
        sentTracks[name] = track;
        this.#sendCommand({ video: { [name]: track ? openFrames(track) : null } });
      }
    };
    this.#sendCommand({ sessionID: String(++this.#sessionCount) });
    signal.addEventListener("abort", () => {
      this.#sendCommand({ sessionID: "" });
      this.#leaveTime = performance.now();
    });
    capture.addEventListener("change", sendTracks, { signal });
    sendTracks();
    await new Promise((resolve) => signal.addEventListener("abort", resolve));
    return "";
  }

  hasOtherSession() {
    return false;
  }

  listWarnings() {
    return [this.player.notice];
  }
}
