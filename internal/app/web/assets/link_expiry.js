// Warns before the page's link expires.

import { retry, sleep } from "./api.js";
import { setText } from "./dom.js";
import { locale, translate } from "./messages.js";

const warningLeadMs = 10 * 60_000;
const checkIntervalMs = 500;
// A larger change between the page's clocks is a sleep or a step of the wall clock. Only a server can tell which.
const maxClockChangeMs = 2000;

const readClockDifferenceMs = () => Date.now() - performance.now();

/**
 * Shows the warning in #link-expiry, and resolves leadMs before the expiry. It never resolves for a link without one.
 * @param {{expires_in_ms?: number | null}} response A response that has just arrived.
 * @param {() => Promise<{expires_in_ms?: number | null}>} requestAgain
 * @param {number} [leadMs]
 */
export async function watchLinkExpiry({ expires_in_ms: remainingMs }, requestAgain, leadMs = 0) {
  if (typeof remainingMs !== "number") await new Promise(() => {});
  let [deadline, clockDifferenceMs] = [performance.now() + Number(remainingMs), readClockDifferenceMs()];
  for (; performance.now() < deadline - leadMs; await sleep(checkIntervalMs)) {
    if (Math.abs(readClockDifferenceMs() - clockDifferenceMs) > maxClockChangeMs) {
      clockDifferenceMs = readClockDifferenceMs();
      retry(requestAgain, () => {}).then((response) => (deadline = performance.now() + (response.expires_in_ms ?? Infinity)), (error) => {
        if (error.status === 401) deadline = -Infinity;
      });
    }
    const time = new Date(deadline + clockDifferenceMs).toLocaleTimeString(locale, { timeStyle: "short" });
    const isNear = deadline - performance.now() < warningLeadMs;
    setText("link-expiry", isNear ? translate("link_expiry", { time }) : "");
  }
  setText("link-expiry", "");
}
