// The AudioWorklet that mixes decoded audio at its render time. Samples that arrive after that time are dropped.
//
// The audio clock drifts and jumps against the page's clock, which a worklet cannot read. So each block carries its
// send time, and the mixer derives the offset between the two clocks from the latest blocks. The audio clock also stops
// while the context is suspended or the process is paused. The mixer measures such a stall on the wall clock.

/**
 * @typedef {object} AudioBlock Times are milliseconds on the page's clock.
 * @property {number} speakerID
 * @property {number} frameID The mixer posts it back, in a list, after it has rendered the middle of the block. 0 for a concealed block.
 * @property {Float32Array[]} channels The left and right samples, at the context's sample rate.
 * @property {boolean} isSilent
 * @property {number} renderTime
 * @property {number} sendTime
 * @property {number} wallTime Date.now() at sendTime.
 */

const scope = /** @type {any} */ (globalThis);
const framesPerMs = scope.sampleRate / 1000;
const ringFrameCount = 1 << 16;
// The audio clock loses the most time while nobody talks, so older samples would delay the first words.
const offsetWindowMs = 1000;
// Offset samples spread over the device's buffer duration. A high quantile keeps blocks ahead of a large buffer.
const offsetQuantile = 0.75;
const minOffsetSampleCount = 25;
// A speaker's blocks are contiguous until they are this far from their render time. A step is inaudible in silence.
const maxSilentErrorMs = 3;
const maxAudibleErrorMs = 25;
// Between those errors a block is resampled, by one frame for each millisecond and at most by this share.
const maxStretchShare = 0.005;
const fadeFrameCount = 2 * framesPerMs;
const quantumFrameCount = 128;
// A shorter delay of the output or of a block counts as jitter.
const minStallMs = 60;
// Shorter stalls add up faster than the offset follows. This bound on their sum exceeds maxAudibleErrorMs.
const maxLatenessMs = 35;
// A device with a large buffer takes a frame up to one buffer late. The peak of its estimate halves in about 2 s of quanta.
const bufferLatenessFactor = 1.25;
const peakDecayFactor = 0.999;
// The output's buffer is estimated from the rendered frames. These bounds keep a fast audio clock and a step of the wall clock from inflating it.
const bufferedShare = 0.98;
const maxBufferedMs = 500;
// Each message wakes the worker. This many frames take a quarter of the time after which it counts one as lost.
const confirmationBatchSize = 8;

/**
 * Returns the frames to add to a block of frameCount that starts errorMs before its render time.
 * @param {number} errorMs
 * @param {number} frameCount
 */
function getStretchFrameCount(errorMs, frameCount) {
  const excessMs = Math.max(Math.abs(errorMs) - maxSilentErrorMs, 0);
  return Math.sign(errorMs) * Math.round(Math.min(excessMs, maxStretchShare * frameCount));
}

class AudioMixer extends scope.AudioWorkletProcessor {
  #rings = [new Float32Array(ringFrameCount), new Float32Array(ringFrameCount)];
  /** @type {{sendTime: number, offset: number}[]} The latest samples of the audio clock minus the page's clock, in frames. */
  #offsetSamples = [];
  /** @type {Map<number, number>} The frame after each speaker's last block. */
  #endFrames = new Map();
  /** The first frame that has been neither rendered nor skipped. */
  #nextFrame = 0;
  /** The wall time at which the output needs #nextFrame. */
  #nextFrameWallTime = Date.now();
  #peakBufferedMs = 0;
  #isStalled = true;
  /** @type {MessagePort | undefined} */
  #workerPort;
  /** @type {Map<number, {middleFrame: number, dueWallTime: number}>} The blocks in the rings, by frameID. */
  #pendingBlocks = new Map();
  /** @type {number[]} The frameIDs that have not been posted yet. */
  #renderedIDs = [];

  constructor() {
    super();
    this.port.onmessage = (/** @type {MessageEvent<MessagePort>} */ { data: workerPort }) => {
      this.#workerPort = workerPort;
      workerPort.onmessage = (/** @type {MessageEvent<AudioBlock[] | null>} */ { data }) => (data ? data.forEach((block) => this.#addBlock(block)) : this.#discardBlocks());
    };
  }

  /** Fades out, and drops all that has not been rendered. */
  #discardBlocks() {
    for (const ring of this.#rings) {
      const fade = new Float32Array(fadeFrameCount).map((_, index) => ring[(this.#nextFrame + index) % ringFrameCount] * (1 - index / fadeFrameCount));
      ring.fill(0);
      fade.forEach((sample, index) => (ring[(this.#nextFrame + index) % ringFrameCount] = sample));
    }
    this.#endFrames.clear();
    this.#pendingBlocks.clear();
  }

  /**
   * Drops the frames whose time has passed while the output stood still.
   * @param {number} now The wall time.
   */
  #skipStalledFrames(now) {
    const stallMs = now - this.#nextFrameWallTime;
    if (stallMs <= (this.#isStalled ? 0 : minStallMs)) return;
    // If the wall clock has stepped instead, the skip invalidates the offset.
    if (stallMs > minStallMs) this.#offsetSamples = [];
    this.#isStalled = true;
    this.#nextFrameWallTime += this.#skipFrames(stallMs * framesPerMs) / framesPerMs;
  }

  /**
   * Returns to the schedule if a block is overdue by more than maxLatenessMs and the device's buffer.
   * @param {number} now The wall time.
   */
  #skipLateFrames(now) {
    for (const { middleFrame, dueWallTime } of this.#pendingBlocks.values()) {
      if (now - dueWallTime <= Math.max(maxLatenessMs, bufferLatenessFactor * this.#peakBufferedMs)) continue;
      this.#skipFrames(middleFrame - this.#nextFrame + (now - dueWallTime) * framesPerMs);
      this.#offsetSamples = [];
    }
  }

  /**
   * Drops the whole quanta of the next maxFrameCount frames, and returns their frame count.
   * @param {number} maxFrameCount
   */
  #skipFrames(maxFrameCount) {
    const frameCount = Math.floor(maxFrameCount / quantumFrameCount) * quantumFrameCount;
    const startIndex = this.#nextFrame % ringFrameCount;
    const endIndex = startIndex + frameCount;
    for (const ring of this.#rings) ring.fill(0, startIndex, endIndex).fill(0, 0, Math.max(endIndex - ringFrameCount, 0));
    this.#nextFrame += frameCount;
    this.#releaseBlocks(false);
    return frameCount;
  }

  /** @param {boolean} isRendered Whether the blocks that #nextFrame has just passed were rendered or skipped. */
  #releaseBlocks(isRendered) {
    this.#pendingBlocks.forEach(({ middleFrame }, frameID) => {
      if (middleFrame >= this.#nextFrame) return;
      this.#pendingBlocks.delete(frameID);
      if (isRendered) this.#renderedIDs.push(frameID);
    });
    if (this.#renderedIDs.length >= (this.#pendingBlocks.size > 0 ? confirmationBatchSize : 1)) this.#workerPort?.postMessage(this.#renderedIDs.splice(0));
  }

  /** @param {AudioBlock} block */
  #addBlock({ speakerID, frameID, channels, isSilent, renderTime, sendTime, wallTime }) {
    const now = Date.now();
    this.#skipStalledFrames(now);
    const renderWallTime = wallTime + renderTime - sendTime;
    // A block that has waited in the port counts as sent now. Among few samples, even a short wait would decide the offset.
    const ageMs = Math.max(now - wallTime, 0);
    if (ageMs > minStallMs || this.#offsetSamples.length < minOffsetSampleCount) sendTime += ageMs;
    this.#offsetSamples = this.#offsetSamples.filter((sample) => Math.abs(sendTime - sample.sendTime) < offsetWindowMs);
    this.#offsetSamples.push({ sendTime, offset: this.#nextFrame - sendTime * framesPerMs });
    const offsets = this.#offsetSamples.map((sample) => sample.offset).sort((left, right) => left - right);
    const offset = offsets[Math.floor(offsetQuantile * offsets.length)];
    const targetFrame = Math.round(renderTime * framesPerMs + offset);
    const endFrame = this.#endFrames.get(speakerID) ?? -Infinity;
    const errorMs = (targetFrame - endFrame) / framesPerMs;
    const isContiguous = Math.abs(errorMs) <= (isSilent ? maxSilentErrorMs : maxAudibleErrorMs);
    const startFrame = isContiguous ? endFrame : targetFrame;
    const inputCount = channels[0].length;
    const frameCount = inputCount + (isContiguous ? getStretchFrameCount(errorMs, inputCount) : 0);
    this.#endFrames.set(speakerID, startFrame + frameCount);
    // A block that is far ahead of its lead time has an offset from before a suspension.
    if (startFrame - this.#nextFrame > (renderTime - sendTime + 200) * framesPerMs) return;
    const firstIndex = Math.max(this.#nextFrame - startFrame, 0);
    const dueWallTime = renderWallTime + frameCount / 2 / framesPerMs;
    if (frameID && firstIndex <= frameCount / 2) this.#pendingBlocks.set(frameID, { middleFrame: startFrame + frameCount / 2, dueWallTime });
    const hasFade = !isContiguous || firstIndex > 0;
    channels.forEach((samples, channel) => {
      const ring = this.#rings[channel];
      for (let index = firstIndex; index < frameCount; index++) {
        const gain = hasFade ? Math.min((index - firstIndex) / fadeFrameCount, 1) : 1;
        const position = (index * (inputCount - 1)) / (frameCount - 1);
        const before = samples[Math.floor(position)];
        ring[(startFrame + index) % ringFrameCount] += gain * (before + (position % 1) * (samples[Math.ceil(position)] - before));
      }
    });
  }

  /**
   * @param {Float32Array[][]} _inputs
   * @param {Float32Array[][]} outputs
   */
  process(_inputs, [output]) {
    const now = Date.now();
    this.#skipStalledFrames(now);
    this.#skipLateFrames(now);
    this.#isStalled = false;
    const bufferedMs = Math.max(this.#nextFrameWallTime - now, 0) + (bufferedShare * output[0].length) / framesPerMs;
    this.#nextFrameWallTime = now + Math.min(bufferedMs, maxBufferedMs);
    this.#peakBufferedMs = Math.max(this.#nextFrameWallTime - now, peakDecayFactor * this.#peakBufferedMs);
    const startIndex = this.#nextFrame % ringFrameCount;
    const endIndex = startIndex + output[0].length; // The render quantum divides ringFrameCount.
    output.forEach((samples, channel) => {
      samples.set(this.#rings[channel].subarray(startIndex, endIndex));
      this.#rings[channel].fill(0, startIndex, endIndex);
    });
    this.#nextFrame += output[0].length;
    this.#releaseBlocks(true);
    return true;
  }
}

scope.registerProcessor("audio-mixer", AudioMixer);

export {};
