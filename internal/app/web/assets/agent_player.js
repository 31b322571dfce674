// Plays the frames that the agent on this computer sends to agent_worker.js.

import { token } from "./api.js";
import { FramePlayer } from "./frame_player.js";

// The socket counts as blocked after this many failures in a row to open it, during one event stream of the agent.
const maxFailedOpenCount = 3;

export class AgentPlayer extends FramePlayer {
  path = "/api/frames";
  #worker = new Worker("/assets/agent_worker.js", { type: "module" });
  #handleFailure;
  /** @type {WeakMap<AbortSignal, number>} */
  #failedOpenCounts = new WeakMap();
  #endSession = () => {};

  /**
   * @param {number} tileCount
   * @param {(reason: string) => void} handleFailure Called once if this player cannot play in this browser. It is then closed.
   */
  constructor(tileCount, handleFailure) {
    super(tileCount);
    this.#handleFailure = (/** @type {string} */ reason) => {
      this.close();
      handleFailure(reason);
    };
    this.#worker.onerror = ({ message }) => this.#handleFailure(message || "the player's scripts did not load");
    this.#worker.onmessage = ({ data }) => data.failure && this.#handleFailure(data.failure);
    this.#worker.postMessage({ playback: this.workerInput }, this.getTransferables());
    this.startSound();
  }

  /**
   * Plays from one socket, and throws when it ends.
   * @param {string} path
   * @param {AbortSignal} signal
   * @param {() => void} [handleConnected]
   */
  async play(path, signal, handleConnected) {
    const { port1: port, port2: workerPort } = new MessageChannel();
    this.#worker.postMessage({ socket: { url: `ws://${location.host}${path}`, token, port: workerPort } }, [workerPort]);
    let failedOpenCount = (this.#failedOpenCounts.get(signal) ?? 0) + 1;
    const listeners = new AbortController();
    await new Promise((resolve) => {
      this.#endSession = () => resolve(undefined);
      signal.addEventListener("abort", resolve, { signal: listeners.signal });
      port.onmessage = ({ data: isOpen }) => {
        if (!isOpen) return resolve(undefined);
        failedOpenCount = 0;
        this.isConnected = true;
        handleConnected?.();
      };
    });
    listeners.abort();
    port.onmessage = null;
    port.postMessage("close");
    this.isConnected = false;
    this.#failedOpenCounts.set(signal, failedOpenCount);
    if (failedOpenCount === maxFailedOpenCount && !signal.aborted) this.#handleFailure("this page cannot open a WebSocket to the agent");
    throw new Error("the frame socket has closed");
  }

  close() {
    super.close();
    this.#worker.onmessage = this.#worker.onerror = null;
    this.#worker.terminate();
    this.#endSession();
  }
}
