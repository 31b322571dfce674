// Tells a sleep of this computer from a step of its wall clock. The page's own clocks cannot, since performance.now can omit a sleep.

import { sendRequest } from "./api.js";

const requestTimeoutMs = 3000;

/** Returns the clock of this page's server or agent minus performance.now, or NaN without an answer. */
async function readClockOffsetMs() {
  try {
    const { clock_ms: clockMs } = await (await sendRequest("/api/meeting", { signal: AbortSignal.timeout(requestTimeoutMs) })).json();
    return clockMs - performance.now();
  } catch {
    return NaN;
  }
}

/** Returns a function that measures how much time performance.now has omitted since this call, or NaN if that is unknown. */
export function startSleepMeter() {
  const startOffset = readClockOffsetMs();
  return async () => Math.abs((await startOffset) - (await readClockOffsetMs()));
}
