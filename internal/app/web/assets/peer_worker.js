// The worker that runs the attendee core and decodes its frames. Neither depends on the main thread or its timers.

import { audioConfig, SpeakerAudio } from "./audio_decoding.js";
import { startPeer } from "./peer_core.js";
import { getPageTime, PlaybackClock } from "./playback_clock.js";
import { TileVideo } from "./video_decoding.js";

const reportIntervalMs = 200;
const talkingTimeoutMs = 700;
// The core sends an empty frame for a still picture at least every 2.5 s.
const videoTimeoutMs = 4000;

/**
 * @typedef {object} WorkerStart The second message to the worker. The first has the URLs for loadModule, and gets one answer.
 * @property {string} config
 * @property {string} token
 * @property {number} uploadLimit
 * @property {MessagePort} mixerPort
 * @property {MessagePort} [linkPort]
 * @property {import("./video_decoding.js").VideoTarget[]} videoTargets The active speaker's, then the thumbnails'.
 */

/**
 * @typedef {object} WorkerCommand A later message to the worker.
 * @property {number} [uploadLimit]
 * @property {number} [outputLatencyMs]
 * @property {string} [config]
 * @property {boolean} [shouldLeave]
 * @property {{linkPort: MessagePort | undefined}} [restart] Replaces the core, whose links are fixed at its start.
 */

/**
 * @typedef {object} WorkerEvent A message from the worker.
 * @property {import("./peer_core.js").PeerStatus} [status]
 * @property {import("./player.js").Sources} [sources]
 * @property {string} [failure] Why the core does not run.
 * @property {boolean} [isDownloadFailure]
 * @property {boolean} [hasScripts] The first message, which precedes any answer.
 */

/** @param {WorkerEvent} event */
function postEvent(event) {
  postMessage(event);
}

/** @param {unknown} error */
function getMessage(error) {
  return error instanceof Error ? error.message : String(error);
}

/** @param {{moduleURL: string, runtimeURL: string}} urls */
async function loadModule({ moduleURL, runtimeURL }) {
  const results = await Promise.all([AudioDecoder.isConfigSupported(audioConfig), VideoDecoder.isConfigSupported({ codec: "avc1.42e01f" })]);
  if (!results.every(({ supported }) => supported)) throw new Error("this browser's WebCodecs lacks Opus or H.264");
  const [module] = await Promise.all([WebAssembly.compileStreaming(fetch(moduleURL)), import(runtimeURL)]);
  return module;
}

/**
 * Joins the meeting, and returns the handler of commands.
 * @param {WebAssembly.Module} module
 * @param {WorkerStart} start
 * @returns {Promise<(command: WorkerCommand) => Promise<void>>}
 */
async function joinMeeting(module, { mixerPort, videoTargets, ...options }) {
  const clock = new PlaybackClock();
  const tiles = videoTargets.map((target) => new TileVideo(target, clock));
  /** @type {Map<number, SpeakerAudio>} */
  const speakers = new Map();
  const handleFrame = (/** @type {import("./peer_core.js").PeerFrame} */ frame) => {
    clock.playoutDelayMs = frame.playoutDelayMs;
    // The channels of bits 0 and 1 both show the active speaker.
    if (frame.kind !== "audio") return tiles[Math.max(Math.log2(frame.channels) - 1, 0)]?.addFrame(frame);
    const speaker = speakers.get(frame.speakerId) ?? new SpeakerAudio(frame.speakerId, clock, mixerPort);
    speakers.set(frame.speakerId, speaker);
    speaker.addFrame(frame);
  };
  let startCount = 0;
  const startCore = () => {
    const startNumber = ++startCount;
    return startPeer(module, {
      ...options,
      onFrame: (frame) => startNumber === startCount && handleFrame(frame),
      onStatus: (status) => startNumber === startCount && postEvent({ status }),
    });
  };
  let peer = await startCore();
  setInterval(() => {
    const now = getPageTime();
    const pictures = tiles.map(({ picture }) =>
      picture && now - picture.time < videoTimeoutMs ? { ...picture, ageMs: now - picture.time } : undefined);
    const talkers = [...speakers].filter(([, { talkTime }]) => now - talkTime < talkingTimeoutMs);
    talkers.sort(([, left], [, right]) => right.talkTime - left.talkTime);
    postEvent({ sources: { pictures, talkingIDs: talkers.map(([speakerID]) => speakerID) } });
  }, reportIntervalMs);
  return async ({ uploadLimit, outputLatencyMs, config, shouldLeave, restart }) => {
    if (uploadLimit !== undefined) peer.setUploadLimit((options.uploadLimit = uploadLimit));
    clock.outputLatencyMs = outputLatencyMs ?? clock.outputLatencyMs;
    if (config !== undefined) peer.setConfig((options.config = config));
    if (shouldLeave || restart) peer.leave();
    if (!restart) return;
    options.linkPort = restart.linkPort;
    peer = await startCore();
  };
}

onmessage = async ({ data: urls }) => {
  try {
    const module = await loadModule(urls);
    onmessage = ({ data: start }) => {
      const reportFailure = (/** @type {unknown} */ error) => postEvent({ failure: getMessage(error) });
      const joined = joinMeeting(module, start).catch(reportFailure);
      let lastCommand = Promise.resolve();
      onmessage = ({ data: command }) => (lastCommand = lastCommand.then(async () => (await joined)?.(command)).catch(reportFailure));
    };
    postEvent({});
  } catch (error) {
    // A network error and an error status are both a TypeError.
    postEvent({ failure: getMessage(error), isDownloadFailure: error instanceof TypeError });
  }
};
postEvent({ hasScripts: true });
