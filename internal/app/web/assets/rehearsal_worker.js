// The worker that runs the attendee core during a rehearsal. The media is synthetic, so nothing is decoded.

import { loadModule, startPeer } from "./peer_core.js";

onmessage = async ({ data: { moduleURL, runtimeURL, ...options } }) => {
  let hasModule = false;
  try {
    const module = await loadModule({ moduleURL, runtimeURL });
    hasModule = true;
    await startPeer(module, { ...options, onFrame: () => {}, onStatus: (status) => postMessage({ status }) });
  } catch (error) {
    postMessage({ failure: error instanceof Error ? error.message : String(error), isDownloadFailure: !hasModule && error instanceof TypeError });
  }
};
