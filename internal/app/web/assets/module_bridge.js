// The direct calls between a worker and an instance of a WebAssembly module. internal/driver/browser/bridge_js.go is the other end.

import { frameKinds } from "./frame_playback.js";

/**
 * @typedef {object} ModuleExports
 * @property {WebAssembly.Memory} mem
 * @property {() => number} getMessageBuffer
 * @property {() => number} getMessageCapacity
 * @property {(associationID: number, byteCount: number) => void} handleChannelMessage
 * @property {(hostID: number) => void} handleTimer
 */

/** @type {((frame: import("./frame_playback.js").Frame) => void)[]} */
const frameHandlers = [];

/**
 * Returns the index with which `framefeed.Frame.SendToPage` calls handleFrame.
 * @param {(frame: import("./frame_playback.js").Frame) => void} handleFrame
 */
export function addFrameHandler(handleFrame) {
  return frameHandlers.push(handleFrame) - 1;
}

export class ModuleBridge {
  /** @type {ReturnType<typeof import("./peer_channels.js").connectChannels> | undefined} */
  channels;
  /** @type {ModuleExports | undefined} */
  #exports;
  #memory = new Uint8Array(0);
  /** @type {Map<number, number>} The pending timeout of each host. */
  #timers = new Map();
  #messageAddress = 0;
  #messageCapacity = 0;

  /** The functions that the module imports from "meshrelay". */
  imports = {
    readClock: () => performance.now(),
    setTimer: (/** @type {number} */ hostID, /** @type {number} */ delayMs) => {
      clearTimeout(this.#timers.get(hostID));
      this.#timers.set(hostID, setTimeout(() => this.#exports?.handleTimer(hostID), delayMs));
    },
    /** @type {(associationID: number, address: number, byteCount: number) => void} */
    sendMessage: (associationID, address, byteCount) => this.channels?.send(associationID >>> 0, this.#getBytes(address, byteCount)),
    getBufferedAmount: (/** @type {number} */ associationID) => this.channels?.getBufferedAmount(associationID >>> 0) ?? 0,
    /** @type {(...values: number[]) => void} */
    handleFrame: (handlerIndex, kind, speakerId, channels, isKey, isHidden, isJump, skippedChunkCount, rate, captureTime, playoutDelayMs, address, byteCount) => {
      const data = this.#getBytes(address, byteCount).slice();
      frameHandlers[handlerIndex]({
        kind: frameKinds[kind], speakerId, channels, isKey: isKey !== 0, isHidden: isHidden !== 0, isJump: isJump !== 0, skippedChunkCount, rate, captureTime, playoutDelayMs, data,
      });
    },
  };

  /** @param {WebAssembly.Instance} instance Has run its main function. */
  attachInstance(instance) {
    this.#exports = /** @type {ModuleExports} */ (/** @type {unknown} */ (instance.exports));
    [this.#messageAddress, this.#messageCapacity] = [this.#exports.getMessageBuffer(), this.#exports.getMessageCapacity()];
  }

  /**
   * Passes a data channel's message to the module.
   * @param {number} associationID
   * @param {Uint8Array} message
   */
  deliverMessage(associationID, message) {
    const byteCount = Math.min(message.length, this.#messageCapacity);
    this.#getBytes(this.#messageAddress, byteCount).set(message.subarray(0, byteCount));
    this.#exports?.handleChannelMessage(associationID, byteCount);
  }

  /**
   * Returns a view of the module's memory, which is valid until the module runs again.
   * @param {number} address A signed 32-bit value.
   * @param {number} byteCount
   */
  #getBytes(address, byteCount) {
    // Growth of the memory detaches the previous buffer.
    if (this.#memory.length === 0 && this.#exports) this.#memory = new Uint8Array(this.#exports.mem.buffer);
    return this.#memory.subarray(address >>> 0, (address >>> 0) + byteCount);
  }
}
