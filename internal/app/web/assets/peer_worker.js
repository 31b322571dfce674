// The worker that runs the attendee core and decodes its frames. Neither depends on the main thread or its timers.

import { checkCodecs, FramePlayback } from "./frame_playback.js";
import { loadModule, startPeer } from "./peer_core.js";
import { sampleClock } from "./playback_clock.js";

/**
 * @typedef {object} WorkerStart The second message to the worker. The first has the URLs for loadModule, and gets one answer.
 * @property {string} config
 * @property {string} token
 * @property {number} uploadLimit
 * @property {MessagePort} [linkPort]
 * @property {import("./frame_playback.js").PlaybackInput} playback
 */

/**
 * @typedef {object} WorkerCommand A later message to the worker.
 * @property {number} [uploadLimit]
 * @property {string} [config]
 * @property {string} [language]
 * @property {import("./rewind_control.js").RewindCommand} [rewind]
 * @property {boolean} [shouldLeave]
 * @property {{linkPort: MessagePort | undefined}} [restart] Replaces the core, whose links are fixed at its start.
 */

/**
 * @typedef {object} WorkerEvent A message from the worker.
 * @property {import("./peer_core.js").PeerStatus} [status]
 * @property {import("./live_text.js").TextItem} [textItem]
 * @property {import("./playback_clock.js").ClockSample} [clockSample] Comes with textItem.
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

/** @param {unknown} error */
function reportFailure(error) {
  postEvent({ failure: getMessage(error) });
}

/**
 * Joins the meeting, and returns the handler of commands.
 * @param {WebAssembly.Module} module
 * @param {WorkerStart} start
 * @returns {Promise<(command: WorkerCommand) => Promise<void>>}
 */
async function joinMeeting(module, { playback: playbackInput, ...options }) {
  /** @type {import("./peer_core.js").Peer} */
  let peer;
  const playback = new FramePlayback(playbackInput, (...loss) => peer?.reportLoss(...loss), reportFailure);
  let startCount = 0;
  const startCore = () => {
    const startNumber = ++startCount;
    return startPeer(module, {
      ...options,
      onFrame: (frame) => startNumber === startCount && playback.addFrame(frame),
      onText: (textItem) => startNumber === startCount && postEvent({ textItem, clockSample: sampleClock() }),
      onStatus: (status) => startNumber === startCount && postEvent({ status }),
    });
  };
  peer = await startCore();
  let selectedLanguage = "";
  return async ({ uploadLimit, language, config, rewind, shouldLeave, restart }) => {
    if (uploadLimit !== undefined) peer.setUploadLimit((options.uploadLimit = uploadLimit));
    if (language !== undefined) peer.setLanguage((selectedLanguage = language));
    if (config !== undefined) peer.setConfig((options.config = config));
    if (rewind) peer.applyRewindCommand(JSON.stringify(rewind));
    if (shouldLeave || restart) peer.leave();
    if (!restart) return;
    options.linkPort = restart.linkPort;
    peer = await startCore();
    peer.setLanguage(selectedLanguage);
  };
}

onmessage = async ({ data: urls }) => {
  try {
    await checkCodecs();
    const module = await loadModule(urls);
    onmessage = ({ data: start }) => {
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
