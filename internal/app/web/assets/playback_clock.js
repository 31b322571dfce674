// The one schedule of a page's sound and picture.

// The core skips a missing audio chunk when its successor is due, which is 20 ms later. Concealment takes the rest.
const renderMarginMs = 32;
// A picture is submitted this long before the reported output latency has passed. That aligns it with its sound in Chromium.
const displayLatencyMs = 15;

// A ClockSample is accurate to a few milliseconds, and two threads' own clocks agree better unless a sleep has parted them.
const minClockCorrectionMs = 20;

let correctionMs = 0;

/**
 * Returns the time in milliseconds. Each thread's performance.timeOrigin is the wall clock at its start, so a sleep or a step of the
 * wall clock between two starts parts their clocks. The clock of the core's worker counts, and the others convert or follow.
 */
export function getPageTime() {
  return performance.timeOrigin + performance.now() + correctionMs;
}

/** @typedef {number} ClockSample A thread's getPageTime minus the wall clock. A message's delay does not change it. */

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
 * Sets this thread's getPageTime to that of the thread that has just taken sample.
 * @param {ClockSample} sample
 */
export function followClock(sample) {
  correctionMs += getClockLeadMs(sample);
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
