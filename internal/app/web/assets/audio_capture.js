// The AudioWorklet that cuts a speaker's sound into blocks of one Opus packet.

/**
 * @typedef {object} CapturedBlock
 * @property {Float32Array<ArrayBuffer>} samples Mono.
 * @property {number} wallTime Date.now() at the last sample. A worklet cannot read the page's clock.
 */

const scope = /** @type {any} */ (globalThis);
const blockSampleCount = scope.sampleRate / 50;

class AudioCapture extends scope.AudioWorkletProcessor {
  #samples = new Float32Array(blockSampleCount);
  #sampleCount = 0;
  /** @type {MessagePort | undefined} */
  #workerPort;

  constructor() {
    super();
    this.port.onmessage = (/** @type {MessageEvent<MessagePort>} */ { data }) => (this.#workerPort = data);
  }

  /** @param {Float32Array[][]} inputs */
  process([[samples = new Float32Array()]]) {
    for (const sample of samples) {
      this.#samples[this.#sampleCount++] = sample;
      if (this.#sampleCount < blockSampleCount) continue;
      this.#workerPort?.postMessage({ samples: this.#samples, wallTime: Date.now() });
      this.#sampleCount = 0;
    }
    return true;
  }
}

scope.registerProcessor("audio-capture", AudioCapture);

export {};
