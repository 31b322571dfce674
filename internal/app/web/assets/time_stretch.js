// Shortens decoded audio without changing its pitch, by waveform similarity overlap-add (WSOLA).

// The search spans one period of a 67 Hz voice at 48 kHz.
const searchFrameCount = 720;
// The first pass compares every fourth offset and sample, and the second refines its result.
const coarseStep = 4;

/**
 * Returns the start index, from firstIndex to lastIndex, of the part of samples that is most similar to reference.
 * @param {Float32Array} samples
 * @param {Float32Array} reference
 * @param {{firstIndex: number, lastIndex: number, step: number}} range
 */
function findSimilarPart(samples, reference, { firstIndex, lastIndex, step }) {
  let [bestIndex, bestScore] = [firstIndex, -Infinity];
  for (let startIndex = firstIndex; startIndex <= lastIndex; startIndex += step) {
    let product = 0;
    let energy = Number.EPSILON;
    for (let index = 0; index < reference.length; index += step) {
      product += samples[startIndex + index] * reference[index];
      energy += samples[startIndex + index] ** 2;
    }
    const score = product / Math.sqrt(energy);
    if (score > bestScore) [bestIndex, bestScore] = [startIndex, score];
  }
  return bestIndex;
}

/** Processes the consecutive blocks of one speaker. Its output lags by less than searchFrameCount. */
export class TimeStretcher {
  /** The last searchFrameCount input frames of each channel. */
  #tails = [0, 1].map(() => new Float32Array(searchFrameCount));
  /** The index in #tails of the frame that follows the last output. */
  #continuationIndex = searchFrameCount;

  /**
   * Returns channels in 1/rate of their duration. The result fades from the continuation of the last one to a later part that resembles it.
   * @param {Float32Array[]} channels
   * @param {number} rate At least 1.
   */
  shortenBlock(channels, rate) {
    const inputCount = channels[0].length;
    const outputCount = Math.round(inputCount / rate);
    const inputs = channels.map((samples, channel) => {
      const joined = new Float32Array(searchFrameCount + inputCount);
      joined.set(this.#tails[channel]);
      joined.set(samples, searchFrameCount);
      return joined;
    });
    const mono = inputs[0].map((sample, index) => sample + inputs[1][index]);
    const fromIndex = this.#continuationIndex;
    const reference = mono.subarray(fromIndex, fromIndex + outputCount);
    const [firstIndex, lastIndex] = [inputCount - outputCount, inputCount - outputCount + searchFrameCount];
    const coarseIndex = findSimilarPart(mono, reference, { firstIndex, lastIndex, step: coarseStep });
    const toIndex = findSimilarPart(mono, reference, { firstIndex: Math.max(coarseIndex - coarseStep, firstIndex), lastIndex: Math.min(coarseIndex + coarseStep, lastIndex), step: 1 });
    this.#tails = inputs.map((samples) => samples.subarray(inputCount));
    this.#continuationIndex = toIndex - firstIndex;
    return inputs.map((samples) => new Float32Array(outputCount).map((_, index) => {
      const gain = Math.sin((Math.PI * index) / (2 * outputCount)) ** 2;
      return (1 - gain) * samples[fromIndex + index] + gain * samples[toIndex + index];
    }));
  }
}
