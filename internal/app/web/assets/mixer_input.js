// Sends blocks to the mixer, and counts the audio frames that it has not rendered, whether the decoder, the output or the deadline was the cause.

// A frame is lost if the mixer has not confirmed it after this many calls of takeLostCount. Unlike a duration, that
// count does not advance while the worker is stalled with confirmations in its port.
const maxPollCount = 4;
// A loss is continuous if half of this many calls of takeLostCount have one. The frames of one stall expire together.
const lossHistoryLength = 16;

export class MixerInput {
  /** @type {MessagePort | undefined} */
  #mixerPort;
  #lastFrameID = 0;
  /** @type {import("./audio_mixer.js").AudioBlock[]} */
  #blocks = [];
  /** @type {Map<number, number>} The poll count of each unconfirmed frame, by ID. */
  #pollCounts = new Map();
  /** @type {boolean[]} Whether each recent call of takeLostCount had a loss. */
  #lossHistory = [];

  get isLosingFrames() {
    return this.#lossHistory.filter(Boolean).length >= lossHistoryLength / 2;
  }

  /** @param {MessagePort} port Replaces the previous mixer's. */
  connectMixer(port) {
    this.#mixerPort?.close();
    this.#mixerPort = port;
    port.onmessage = (/** @type {MessageEvent<number[]>} */ { data }) => data.forEach((frameID) => this.#pollCounts.delete(frameID));
  }

  /** Notes a received frame, and returns its ID, which is positive. */
  addFrame() {
    this.#pollCounts.set(++this.#lastFrameID, 0);
    return this.#lastFrameID;
  }

  /** @param {import("./audio_mixer.js").AudioBlock} block */
  queueBlock(block) {
    this.#blocks.push(block);
  }

  /** Sends the queued blocks in one message. */
  sendBlocks() {
    const blocks = this.#blocks.splice(0);
    if (blocks.length > 0) this.#mixerPort?.postMessage(blocks);
  }

  /** Makes the mixer drop all that it has not rendered. */
  discardBlocks() {
    this.#blocks = [];
    this.#mixerPort?.postMessage(null);
    this.clearFrames();
  }

  /** Exempts the unconfirmed frames from the count. */
  clearFrames() {
    this.#pollCounts.clear();
  }

  /** Returns the number of frames lost since the last call. */
  takeLostCount() {
    const previousSize = this.#pollCounts.size;
    for (const [frameID, pollCount] of this.#pollCounts) {
      if (pollCount + 1 < maxPollCount) this.#pollCounts.set(frameID, pollCount + 1);
      else this.#pollCounts.delete(frameID);
    }
    const lostCount = previousSize - this.#pollCounts.size;
    this.#lossHistory = [...this.#lossHistory, lostCount > 0].slice(-lossHistoryLength);
    return lostCount;
  }
}
