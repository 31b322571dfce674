// The source that makes this page an attendee of the mesh. The core runs in peer_worker.js.

import { findAlternativeResponse, formatError, getJSON, isPermanentError, RequestError, retry, token } from "./api.js";
import { getBackupTime } from "./backup.js";
import { createWorker, getPeerPath, loadWorker } from "./core_loading.js";
import { FramePlayer } from "./frame_player.js";
import { liveText } from "./live_text.js";
import { formatPercent, translate } from "./messages.js";
import { hostPeerLinks } from "./peer_links.js";
import { getClockLeadMs } from "./playback_clock.js";
import { shuffleServers } from "./regions.js";
import { getResumeCommand } from "./rewind_control.js";
import { acceptServerList, findRetirement } from "./retired_servers.js";

const workerPath = "/assets/peer_worker.js";
// This time spans a key frame interval.
const trafficWindowMs = 3000;
// The core has handed its consumers over after this time.
const leaveTimeoutMs = 1000;
/** @type {Record<string, string>} */
const waitMessages = {
  queue: translate("wait_queue"),
  egress_cap: translate("wait_egress_cap"),
};

export class PeerSource {
  /** @type {import("./attendee_view.js").MeetingView | undefined} */
  meeting;
  /** @type {import("./rewind_control.js").RewindStatus | undefined} */
  rewind;
  interruption = "";
  refusal = "";
  description = "";
  backupTime = Infinity;
  backupReason = translate("source_loading");
  #regionName = "";
  #region;
  #uploadLimit = -1;
  #allowsPeers = false;
  #language = "";
  #links = new AbortController();
  #unusedWorkers = [createWorker(workerPath)];
  /** @type {Worker | undefined} Exists while the core runs. */
  #worker;
  /** @type {{time: number, status: import("./peer_core.js").PeerStatus}[]} */
  #samples = [];
  #configRequestCount = 0;
  /** @type {string[]} The region's servers at the start. The page may contact no other. */
  #serverURLs = [];
  /** @type {import("./retired_servers.js").ServerList} The one that the core has. */
  #serverList = { config: "" };

  /**
   * Downloads the scripts, so that watch needs nothing more from this page's server.
   * @param {number} tileCount
   * @param {Promise<import("./regions.js").Region>} region
   */
  constructor(tileCount, region) {
    this.player = new FramePlayer(tileCount);
    this.#region = region;
  }

  /**
   * @param {number} uploadLimit In bit/s: 0 for no limit, negative for no sharing.
   * @param {boolean} allowsPeers
   */
  setSharing(uploadLimit, allowsPeers) {
    const needsRestart = allowsPeers !== this.#allowsPeers;
    this.#uploadLimit = uploadLimit;
    this.#allowsPeers = allowsPeers;
    this.#sendCommand({ uploadLimit });
    if (!needsRestart || !this.#worker) return;
    const linkPort = this.#replaceLinks();
    this.#worker.postMessage({ restart: { linkPort } }, linkPort ? [linkPort] : []);
    this.#sendCommand({ rewind: getResumeCommand(this.rewind) });
  }

  /** @param {string} language */
  setLanguage(language) {
    if (language !== this.#language) this.#sendCommand({ language: (this.#language = language) });
  }

  /** @param {import("./rewind_control.js").RewindCommand} rewind */
  sendRewindCommand(rewind) {
    this.#sendCommand({ rewind });
  }

  /** Closes all connections to colleagues, and returns the port for new ones if those are allowed. */
  #replaceLinks() {
    this.#links.abort();
    this.#links = new AbortController();
    return this.#allowsPeers ? hostPeerLinks(this.#links.signal) : undefined;
  }

  /** @param {import("./peer_worker.js").WorkerCommand} command */
  #sendCommand(command) {
    this.#worker?.postMessage(command);
  }

  /**
   * Attends until signal aborts, and throws if the attendee is refused. After a failure of the core it only requests the backup.
   * @param {AbortSignal} signal
   */
  async watch(signal) {
    this.backupTime = getBackupTime();
    /** @type {Promise<void>} */
    const ended = new Promise((resolve, reject) => {
      signal.addEventListener("abort", () => resolve());
      const handleEvent = (/** @type {import("./peer_worker.js").WorkerEvent} */ data) => {
        if (!this.#worker) return;
        if (data.failure !== undefined) this.#handleFailure(data.failure);
        if (data.textItem) liveText.addItem({ ...data.textItem, dueTime: data.textItem.dueTime - getClockLeadMs(Number(data.clockSample)) });
        if (data.status) this.#handleStatus(data.status);
        if (data.status?.state === "refused" && data.status.view.phase !== "ended") reject(new RequestError(403, data.status.refusal, 0));
      };
      const handleError = (/** @type {unknown} */ error) => (isPermanentError(error) && error.status !== 404 ? reject(error) : this.#handleFailure(error));
      this.#startWorker(handleEvent, signal).catch(handleError);
    });
    addEventListener("pagehide", () => this.#sendCommand({ shouldLeave: true }));
    try {
      await ended;
    } finally {
      this.#stopWorker();
    }
  }

  /** Ends the playback, and lets the core hand its consumers over. */
  #stopWorker() {
    const worker = this.#worker;
    this.#sendCommand({ shouldLeave: true });
    this.#worker = this.rewind = undefined;
    this.player.close();
    setTimeout(() => worker?.terminate(), leaveTimeoutMs);
  }

  /**
   * Repeats the downloads until they succeed, and starts the core.
   * @param {(event: import("./peer_worker.js").WorkerEvent) => void} handleEvent
   * @param {AbortSignal} signal
   */
  async #startWorker(handleEvent, signal) {
    const region = await this.#region;
    this.#regionName = region.name;
    const noteFailure = () => (this.interruption = translate("server_silent"));
    const { response, worker, failure } = await retry(() => loadWorker(region, () => this.#unusedWorkers.pop() ?? createWorker(workerPath)), noteFailure, signal);
    [this.#worker, this.#serverList] = [worker, response];
    this.#serverURLs = shuffleServers(region).filter(Boolean);
    if (failure !== undefined || signal.aborted) throw new Error(failure);
    worker.onerror = ({ message }) => handleEvent({ failure: message });
    worker.onmessage = ({ data }) => handleEvent(data);
    const linkPort = this.#replaceLinks();
    /** @type {import("./peer_worker.js").WorkerStart} */
    const start = { config: response.config, token, uploadLimit: this.#uploadLimit, linkPort, playback: this.player.workerInput };
    worker.postMessage(start, [...this.player.getTransferables(), ...(linkPort ? [linkPort] : [])]);
  }

  /** Gives the core the region's current servers. After a failure it asks again, and the next server first, since one may be retired. */
  async #refreshConfig() {
    for (const serverURL of [...this.#serverURLs, ""]) {
      const response = await getJSON(serverURL + getPeerPath(this.#regionName)).catch(() => undefined);
      if (!response || !acceptServerList(response)) continue;
      if (serverURL) this.#serverURLs = [...this.#serverURLs.filter((other) => other !== serverURL), serverURL];
      const hasChanged = response.config !== this.#serverList.config;
      this.#setServerList(response);
      if (hasChanged) return;
      break;
    }
    // The only server that answers may be a retired one.
    const later = await findRetirement(this.#serverList, getPeerPath(this.#regionName));
    if (later) this.#setServerList(later);
  }

  /** Gives the core the response of a random server of the fallback region, if that has lost the page's own. Those may hang. */
  async #checkRegionLoss() {
    const urls = (await this.#region).fallback_server_urls ?? [];
    const isLost = (/** @type {import("./retired_servers.js").ServerList} */ list) => acceptServerList(list) && JSON.parse(list.config).IsRegionLost;
    const response = urls.length > 0 && (await findAlternativeResponse([urls[Math.floor(Math.random() * urls.length)]], getPeerPath(this.#regionName), isLost));
    if (response) this.#setServerList(response.body);
  }

  /** @param {import("./retired_servers.js").ServerList} serverList */
  #setServerList(serverList) {
    this.#serverList = serverList;
    this.#sendCommand({ config: serverList.config });
  }

  /** @param {unknown} cause */
  #handleFailure(cause) {
    this.#stopWorker();
    this.backupTime = -Infinity;
    this.backupReason = `${translate("source_no_peers")} ${formatError(cause)}`;
    this.interruption = this.backupReason;
  }

  /** @param {import("./peer_core.js").PeerStatus} status */
  #handleStatus(status) {
    const isJoined = status.state === "joined";
    if (status.config_request_count > this.#configRequestCount) {
      this.#refreshConfig();
      if (!isJoined) this.#checkRegionLoss();
    }
    this.#configRequestCount = status.config_request_count;
    if (isJoined || status.view.phase === "ended") this.meeting = /** @type {import("./attendee_view.js").MeetingView} */ (status.view);
    this.rewind = status.rewind;
    this.backupTime = isJoined ? Infinity : Math.min(this.backupTime, getBackupTime());
    this.backupReason = translate("source_no_websocket");
    this.interruption = (isJoined && !status.are_servers_silent) || !this.meeting ? "" : translate("region_silent", { region: this.#regionName });
    this.refusal = waitMessages[status.wait_reason] ?? "";
    this.player.isConnected = this.meeting !== undefined && this.refusal === "";
    this.description = this.#describeTraffic(status);
  }

  /** @param {import("./peer_core.js").PeerStatus} status */
  #describeTraffic(status) {
    const time = performance.now();
    // The totals of a restarted core begin at 0.
    this.#samples = this.#samples.filter((sample) => sample.status.peer_bytes <= status.peer_bytes && sample.status.server_bytes <= status.server_bytes);
    this.#samples.push({ time, status });
    while (this.#samples.length > 1 && time - this.#samples[1].time >= trafficWindowMs) this.#samples.shift();
    const earlier = this.#samples[0].status;
    const peerBytes = status.peer_bytes - earlier.peer_bytes;
    const percent = Math.round((100 * peerBytes) / Math.max(peerBytes + status.server_bytes - earlier.server_bytes, 1));
    if (percent === 0 && (status.state !== "joined" || status.are_servers_silent)) return "";
    const source = percent > 0 ? translate("source_peers", { share: formatPercent(percent / 100) }) : translate("source_region", { region: this.#regionName });
    const count = status.consumer_count;
    return count > 0 ? translate("source_consumers", { source, count }) : source;
  }
}
