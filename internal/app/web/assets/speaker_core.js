// Runs the speaker core, which is a WebAssembly module, in a dedicated worker. Times are those of getPageTime.

import { runModule, wrapFrameHandler } from "./peer_core.js";

/**
 * @typedef {object} SpeakerCoreOptions
 * @property {string} config The JSON text of a `pageconfig.Config`.
 * @property {string} token
 * @property {import("./spool_directory.js").SpoolDirectory} directory
 * @property {(frame: import("./frame_playback.js").Frame) => void} onFrame Receives the other speakers. Must neither throw nor call the core.
 */

/**
 * @typedef {object} SpeakerCoreStatus
 * @property {import("./speaker_view.js").SpeakerState} state Without the fields that describe the source.
 * @property {number} unwritten_bytes The unsaved media that is only in memory.
 * @property {number} quality_share The result of `encoding.Quality.UpdateShare`.
 * @property {boolean} lacks_server The owner then calls `setConfig` more often.
 */

/**
 * @typedef {object} SpeakerCore
 * @property {(config: string) => void} setConfig
 * @property {(isConnected: boolean) => void} setSourceConnected
 * @property {(kind: number, bitsPerSecond: number) => number} selectAction Returns the `encoding.Action` for a picture of a `media.Kind`.
 * @property {(data: Uint8Array, captureTime: number, kind: number, isKey: boolean, isPresenting: boolean) => void} publishVideo
 * @property {(data: Uint8Array, latestTime: number, positionMs: number, level: number) => void} publishAudio The times are those of
 *   `encoding.AudioClock.GetCaptureTime`, and the level is in -dBov.
 * @property {() => string} getStatus Returns the JSON text of a SpeakerCoreStatus.
 * @property {() => void} stopCore Later calls have no effect and return nothing.
 */

/**
 * Returns a function that starts a core without a source.
 * @param {WebAssembly.Module} module
 * @returns {Promise<(options: SpeakerCoreOptions) => SpeakerCore>}
 */
export async function instantiateSpeakerModule(module) {
  await runModule(module);
  return (options) => {
    const core = /** @type {any} */ (globalThis).startMeshrelaySpeaker({ ...options, onFrame: wrapFrameHandler(options.onFrame) });
    if (core instanceof Error) throw core;
    return core;
  };
}

/** @param {EncodedAudioChunk | EncodedVideoChunk} chunk */
export function copyChunk(chunk) {
  const data = new Uint8Array(chunk.byteLength);
  chunk.copyTo(data);
  return data;
}
