// A browser opens six HTTP/1.1 connections to a server, and each console tab has two or three streams. While several tabs are open,
// each stream is therefore closed soon after its first event, which has the whole state, and opened again after reopenDelayMs.

export const reopenDelayMs = 400;
const channel = new BroadcastChannel("console-tabs");
const [navigation] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));

/** Makes the other tabs close their streams, if this tab's protocol needs a connection for each. */
export function announceTab() {
  if (navigation?.nextHopProtocol.startsWith("http/1")) channel.postMessage(null);
}

/**
 * Calls handleAnnouncement whenever another tab calls announceTab, until signal is aborted.
 * @param {() => void} handleAnnouncement
 * @param {AbortSignal} signal
 */
export function watchOtherTabs(handleAnnouncement, signal) {
  channel.addEventListener("message", handleAnnouncement, { signal });
}
