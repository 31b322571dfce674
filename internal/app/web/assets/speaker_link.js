// The main thread's end of a worker with the speaker core, for a speaker's page or a producer's monitor.

import { findAlternativeResponse, retry, sleep, token } from "./api.js";
import { createWorker, getPeerPath, loadWorker } from "./core_loading.js";
import { FramePlayer } from "./frame_player.js";
import { acceptServerList, findRetirement } from "./retired_servers.js";

// speakerwire.MaxThumbnailCount.
const thumbnailCount = 24;
// Saving needs two known servers, so the page asks for the region's servers more often while it lacks one.
const refreshIntervalMs = 10_000;
const urgentRefreshIntervalMs = 2000;

export class SpeakerLink {
  player = new FramePlayer(1 + thumbnailCount);
  /** @type {Worker | undefined} Exists while the core runs. */
  worker;
  /** @type {import("./speaker_core.js").SpeakerCoreStatus | undefined} */
  status;
  /** @type {import("./resend_worker.js").ResendRequest | undefined} Exists once the core runs. */
  resendRequest;
  #lifetime = new AbortController();

  /**
   * Runs the worker until it fails.
   * @param {string} scriptPath
   * @param {import("./regions.js").Region} region
   * @param {(status: import("./speaker_core.js").SpeakerCoreStatus) => void} handleStatus
   * @param {(error: unknown) => void} handleDelay Receives each failure of the downloads, which are repeated.
   * @param {Pick<import("./speaker_worker.js").SpeakerStart, "bitrates" | "audioPort">} [source] A monitor has none.
   */
  async runWorker(scriptPath, region, handleStatus, handleDelay, source) {
    const { signal } = this.#lifetime;
    const { response, moduleURL, worker, failure } = await retry(() => loadWorker(region, () => createWorker(scriptPath), source ? "" : "&monitor"), handleDelay, signal);
    if (signal.aborted) return worker.terminate();
    this.worker = worker;
    this.resendRequest = { config: response.config, token, spoolName: response.spool_name, moduleURL };
    await new Promise((_, reject) => {
      if (failure !== undefined) throw new Error(failure);
      const start = { ...source, config: response.config, token, spoolName: response.spool_name, tileCount: 1 + thumbnailCount, playback: this.player.workerInput };
      worker.postMessage(start, [...this.player.getTransferables(), ...(source ? [source.audioPort] : [])]);
      worker.onerror = (event) => {
        event.preventDefault();
        reject(new Error(event.message.replace(/^(Uncaught )?\w*Error: /, "")));
      };
      worker.onmessage = (/** @type {MessageEvent<import("./speaker_worker.js").SpeakerEvent>} */ { data }) => {
        if (data.speakerStatus) handleStatus((this.status = data.speakerStatus));
      };
      void this.#refreshConfig(region, response);
    }).finally(() => this.close());
  }

  /**
   * @param {import("./regions.js").Region} region
   * @param {import("./retired_servers.js").ServerList} current
   */
  async #refreshConfig(region, current) {
    const applyServerList = (/** @type {import("./retired_servers.js").ServerList | undefined} */ serverList) => {
      if (!serverList || !this.resendRequest) return;
      this.resendRequest.config = (current = serverList).config;
      this.worker?.postMessage({ config: serverList.config });
    };
    for (let waitedMs = urgentRefreshIntervalMs; this.worker; waitedMs += urgentRefreshIntervalMs) {
      await sleep(urgentRefreshIntervalMs);
      if (!this.status?.lacks_server && waitedMs < refreshIntervalMs) continue;
      waitedMs = 0;
      const response = await findAlternativeResponse(region.server_urls.filter(Boolean), getPeerPath(region.name), acceptServerList);
      applyServerList(response?.body);
      // The only server that answers may be a retired one. A hung region must not delay the next request to this one.
      if (this.status?.lacks_server) void findRetirement(current, getPeerPath(region.name)).then(applyServerList);
    }
  }

  close() {
    this.#lifetime.abort();
    this.worker?.terminate();
    this.worker = undefined;
    this.player.close();
  }
}
