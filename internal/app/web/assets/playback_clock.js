// The one schedule of a page's sound and picture.

// The core skips a missing audio chunk when its successor is due, which is 20 ms later. Concealment takes the rest.
const renderMarginMs = 32;
// A picture is submitted this long before the reported output latency has passed. That aligns it with its sound in Chromium.
const displayLatencyMs = 15;

// A ClockSample is accurate to a few milliseconds, and two threads' own clocks agree better unless a sleep has parted them.
const minClockCorrectionMs = 20;

// Two threads' clocks differ by a constant. So a later disagreement counts only if it outlasts the messages that a sleep has held up.
const minDisagreementMs = 1000;

let correctionMs = 0;
/** @type {number | undefined} The performance.now() of the first of the latest samples that disagree with getPageTime. */
let disagreementTime = -Infinity;

/**
 * Returns the time in milliseconds. Each thread's performance.timeOrigin is the wall clock at its start, so a sleep or a step of the
 * wall clock between two starts parts their clocks. The clock of the core's worker counts, and the others convert or follow.
 */
export function getPageTime() {
  return performance.timeOrigin + performance.now() + correctionMs;
}

/** @typedef {number} ClockSample A thread's getPageTime minus the wall clock. Only a sleep or a step of the wall clock changes it. */

/** @returns {ClockSample} */
export function sampleClock() {
  return getPageTime() - Date.now();
}

/**
 * Returns how far the clock of the thread that has taken sample is ahead of this thread's.
 * @param {ClockSample} sample
 */
export function getClockLeadMs(sample) {
  const leadMs = sample - sampleClock();
  return Math.abs(leadMs) < minClockCorrectionMs ? 0 : leadMs;
}

/**
 * Sets this thread's getPageTime to that of the thread that takes each sample. Call it at least once a second.
 * @param {ClockSample} sample
 */
export function followClock(sample) {
  const leadMs = getClockLeadMs(sample);
  if (leadMs !== 0 && performance.now() - (disagreementTime ??= performance.now()) < minDisagreementMs) return;
  [correctionMs, disagreementTime] = [correctionMs + leadMs, undefined];
}

export class PlaybackClock {
  /** The time from the mixer to the loudspeaker, which changes with the output device. */
  outputLatencyMs = 0;
  /** The time from capture until the core releases a frame. The core shortens it while its clock offset is uncertain. */
  playoutDelayMs = 0;

  /**
   * Returns when the mixer renders the audio of captureTime.
   * @param {number} captureTime
   */
  getRenderTime(captureTime) {
    return captureTime + this.playoutDelayMs + renderMarginMs;
  }

  /**
   * Returns when to submit the picture of captureTime, so that it is seen when its sound is heard.
   * @param {number} captureTime
   */
  getSubmitTime(captureTime) {
    return this.getRenderTime(captureTime) + this.outputLatencyMs - displayLatencyMs;
  }
}
