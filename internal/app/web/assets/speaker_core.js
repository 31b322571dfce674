// Runs the speaker core, which is a WebAssembly module, in a dedicated worker. Times are those of getPageTime.

import { checkCodecs } from "./frame_playback.js";
import { addFrameHandler } from "./module_bridge.js";
import { loadModule, runModule } from "./peer_core.js";

/**
 * @typedef {object} SpeakerCoreOptions
 * @property {string} config The JSON text of a `pageconfig.Config`.
 * @property {string} token
 * @property {import("./spool_directory.js").SpoolDirectory} [directory] A producer's monitor has none.
 * @property {boolean} [hasEarlierLoss] The result of readLossMarker.
 * @property {boolean} [ignoresCues] Set if no page shows them.
 * @property {number} tileCount The main picture and the thumbnails.
 * @property {(frame: import("./frame_playback.js").Frame) => void} onFrame Receives the other speakers. Must neither throw nor call the core.
 */

/**
 * @typedef {object} SpeakerCoreStatus
 * @property {import("./speaker_view.js").SpeakerState} state Without the fields that describe the source.
 * @property {number} unwritten_bytes The unsaved media that is only in memory.
 * @property {boolean} can_lose_media Whether unsaved media was discarded, or is only in memory because the spool cannot be written.
 * @property {number} quality_share The result of `encoding.Quality.UpdateShare`.
 * @property {{speaker: number, level: number}[] | null} levels For a producer, in -dBov.
 * @property {boolean} lacks_server The owner then calls `setConfig` more often.
 * @property {boolean} [isCameraStopped] Added by a speaker's worker.
 */

/**
 * @typedef {object} SpeakerCore
 * @property {(config: string) => void} setConfig
 * @property {(isConnected: boolean) => void} setSourceConnected
 * @property {(kind: number, bitsPerSecond: number, captureTime: number) => number} selectAction Returns the `encoding.Action` for a picture of a `media.Kind`.
 * @property {(data: Uint8Array, captureTime: number, kind: number, isKey: boolean, isPresenting: boolean, isInterleaved: boolean, sourceTime: number) => void} publishVideo
 * @property {() => void} publishDueVideo Sends the next parts of large pictures. Call it at every tick.
 * @property {(data: Uint8Array, latestTime: number, positionMs: number, level: number) => void} publishAudio The times are those of
 *   `encoding.AudioClock.GetCaptureTime`, and the level is in -dBov.
 * @property {(isOff: boolean) => void} setMicrophoneOff Tells the producers.
 * @property {() => string} getStatus Returns the JSON text of a SpeakerCoreStatus.
 * @property {() => void} stopCore Later calls have no effect and return nothing.
 */

/**
 * Starts a core without a source.
 * @param {SpeakerCoreOptions} options
 * @returns {SpeakerCore}
 */
export function startSpeakerCore(options) {
  const frameHandlers = Array.from({ length: options.tileCount }, (_, tileIndex) => addFrameHandler((frame) => options.onFrame({ ...frame, tileIndex })));
  const core = /** @type {any} */ (globalThis).startMeshrelaySpeaker({ ...options, frameHandlers });
  if (core instanceof Error) throw core;
  return core;
}

/**
 * Answers the worker's first message as peer_worker.js does. It passes the second to handleStart, and later ones to that call's result.
 * @param {(start: any) => (command: any) => void} handleStart May call startSpeakerCore.
 * @param {() => Promise<void>} [checkBrowser] Throws if a further feature is missing.
 */
export function runSpeakerWorker(handleStart, checkBrowser) {
  onmessage = async ({ data: urls }) => {
    try {
      await Promise.all([checkCodecs(), checkBrowser?.()]);
      await runModule(await loadModule(urls));
      onmessage = ({ data: start }) => {
        const handleCommand = handleStart(start);
        onmessage = ({ data: command }) => handleCommand(command);
      };
      postMessage({});
    } catch (error) {
      postMessage({ failure: error instanceof Error ? error.message : String(error), isDownloadFailure: error instanceof TypeError });
    }
  };
}

/** @param {EncodedAudioChunk | EncodedVideoChunk} chunk */
export function copyChunk(chunk) {
  const data = new Uint8Array(chunk.byteLength);
  chunk.copyTo(data);
  return data;
}
