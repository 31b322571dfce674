// The sources that follow the event stream of an endpoint, and the one of them that plays from a server by WHEP.

import { formatError, isPermanentError, RequestError, retry, sleep, streamState } from "./api.js";
import { liveText } from "./live_text.js";
import { probeMediaPath } from "./media_probe.js";
import { translate } from "./messages.js";
import { OutageTimer } from "./outage_timer.js";
import { PathLossMonitor } from "./path_loss.js";
import { PingMonitor } from "./ping_monitor.js";
import { Player } from "./player.js";
import { findAnsweringServer, pingServer, shuffleServers } from "./regions.js";
import { Tile } from "./tile.js";
import { describeVersionMismatch } from "./version.js";
import { MediaPathError } from "./webrtc.js";

// Direct viewers spread their handshakes over this time when the meeting goes live.
const goLiveSpreadMs = 1500;
// When media stops for stallTimeoutMs, a server has pingTimeoutMs to show that only the speakers have stopped.
const stallTimeoutMs = 500;
const pingTimeoutMs = 1000;
// An agent shares a computer that may be busy.
const agentPingTimeoutMs = 1500;
const stallCheckIntervalMs = 100;
// While its server is isolated or unresponsive, the page probes the others at this interval.
const serverProbeIntervalMs = 1000;
// In the fallback region, the page probes its own servers after 1 to 2 times this interval. It doubles with each trial session,
// up to the maximum.
const minHomeProbeIntervalMs = 5000;
const maxHomeProbeIntervalMs = 40_000;
// While its own session has had media within this time, a trial session must deliver media within as much.
const trialMediaTimeoutMs = 3000;

/**
 * @typedef {object} StreamEvent An event of /api/events.
 * @property {import("./attendee_view.js").MeetingView | null} view
 * @property {import("./live_text.js").TextUpdate[]} [text]
 * @property {number} [protocol_version]
 * @property {boolean} [is_isolated] The server may lack commands and media that other servers have.
 * @property {{interruption: string, upload_limit: string, language: string, peer_share: number, rewind?: import("./rewind_control.js").RewindStatus}} [agent]
 */

/**
 * Returns the first of urls to answer that it is not isolated, or undefined.
 * @param {string[]} urls
 */
function findAvailableServer(urls) {
  const probeServer = async (/** @type {string} */ url) => {
    const response = await fetch(`${url}/api/availability`, { cache: "no-store", signal: AbortSignal.timeout(3 * pingTimeoutMs) });
    if (!response.ok) throw new Error(`the response status is ${response.status}`);
    return url;
  };
  return Promise.any(urls.map(probeServer)).catch(() => undefined);
}

/**
 * Returns a WHEP player with its tiles.
 * @param {number} tileCount
 */
export function createWhepPlayer(tileCount) {
  const tiles = Array.from({ length: tileCount }, () => new Tile());
  return Object.assign(new Player(tiles.map((tile) => tile.video)), { tiles, path: "/whep" });
}

/** @template {Pick<ReturnType<typeof createWhepPlayer>, "path" | "play" | "getMediaAgeMs">} EndpointPlayer */
export class EndpointSource {
  /** @type {import("./attendee_view.js").MeetingView | undefined} */
  meeting;
  interruption = "";
  refusal = "";
  backupTime = Infinity;
  backupReason = "";
  /** Why the last session did not connect. It lasts until one does. */
  #pathFailure = "";
  /** @type {OutageTimer | undefined} */
  outageTimer;
  /** Whether the current endpoint sends no media and answers no ping. */
  isUnresponsive = false;

  /** @param {EndpointPlayer} player */
  constructor(player) {
    this.player = player;
  }

  /**
   * Follows the state of one server or agent, and plays its media while the meeting is live. It returns
   * when the meeting has ended, and throws when the event stream fails or signal aborts.
   * @param {string} baseURL
   * @param {(event: StreamEvent) => void} handleEvent
   * @param {AbortSignal} signal
   * @param {boolean} [hasOtherEndpoints] Makes it also throw when a session does not connect.
   */
  async watchEndpoint(baseURL, handleEvent, signal, hasOtherEndpoints = false) {
    const controller = new AbortController();
    const abort = () => controller.abort();
    let isPlaying = false;
    /** @type {unknown} */
    let playbackError;
    const handleFailure = (/** @type {unknown} */ error) => {
      this.refusal = error instanceof RequestError ? `${formatError(error)} This page tries again by itself.` : "";
      if (!(error instanceof MediaPathError)) return;
      this.interruption = this.#pathFailure = formatError(error);
      if (hasOtherEndpoints) throw error;
    };
    const play = async (/** @type {number} */ delayMs) => {
      await sleep(delayMs);
      const playSession = () => this.player.play(`${baseURL}${this.player.path}${this.outageTimer?.getQuery() ?? ""}`, controller.signal, () => {
        this.interruption = this.#pathFailure = "";
        this.outageTimer?.noteConnected();
      });
      await retry(playSession, handleFailure, controller.signal);
    };
    const handleState = (/** @type {StreamEvent} */ event) => {
      const hasWaited = this.meeting?.phase === "waiting";
      this.meeting = event.view ?? this.meeting;
      this.interruption = formatError(event.agent?.interruption ?? "") || this.#pathFailure;
      liveText.addUpdates(event.text ?? []);
      handleEvent(event);
      if (event.view?.phase === "ended") abort();
      if (event.view?.phase !== "live" || isPlaying) return;
      isPlaying = true;
      play(hasWaited && !event.agent ? Math.random() * goLiveSpreadMs : 0).catch((error) => {
        playbackError = error;
        abort();
      });
    };
    signal.throwIfAborted();
    signal.addEventListener("abort", abort);
    let wasStalled = true;
    const monitor = new PingMonitor(baseURL);
    const timeoutMs = baseURL ? pingTimeoutMs : agentPingTimeoutMs;
    // A hung endpoint keeps its connections open, and their timeouts take 5 to 10 s.
    const timer = setInterval(() => {
      const isStalled = this.player.getMediaAgeMs() > stallTimeoutMs;
      if (isStalled && !wasStalled) pingServer(baseURL, timeoutMs).catch(abort);
      wasStalled = isStalled;
      this.isUnresponsive = monitor.pollSilenceMs(isStalled) > timeoutMs;
      // Only the failure of an agent's stream starts its backup.
      if (this.isUnresponsive && !baseURL && isPlaying) abort();
    }, stallCheckIntervalMs);
    try {
      await streamState(`${baseURL}/api/events`, handleState, controller.signal);
    } catch (error) {
      if (this.meeting?.phase !== "ended") throw isPermanentError(playbackError) || playbackError instanceof MediaPathError ? playbackError : error;
    } finally {
      signal.removeEventListener("abort", abort);
      clearInterval(timer);
      abort();
    }
  }

  /**
   * Repeats attempt until it returns or signal aborts, and throws a permanent error.
   * @param {() => Promise<void>} attempt
   * @param {(error: unknown) => void} handleFailure
   * @param {AbortSignal} signal
   */
  async repeatAttempt(attempt, handleFailure, signal) {
    try {
      await retry(attempt, handleFailure, signal);
    } catch (error) {
      if (!signal.aborted) throw error;
    }
  }
}

/** @extends {EndpointSource<ReturnType<typeof createWhepPlayer>>} */
export class ServerSource extends EndpointSource {
  /** Why the page plays from a server, as a sentence. */
  reason = "";
  #region;
  #protocolVersion;
  #regionName = "";
  #versionMismatch = "";
  /** @type {string[]} The region's servers. */
  #urls = [];
  /** @type {string[]} Those of #urls that are not in the fallback region. */
  #homeURLs = [];
  #homeProbeIntervalMs = minHomeProbeIntervalMs;
  #nextServerIndex = 0;
  #pathLoss = new PathLossMonitor();
  /** The lossy server that the page has left, until it plays from another. */
  #lossyURL = "";

  /**
   * @param {number} tileCount
   * @param {Promise<import("./regions.js").Region>} region
   * @param {number} [agentProtocolVersion] The version of the agent that this source stands in for.
   */
  constructor(tileCount, region, agentProtocolVersion) {
    super(createWhepPlayer(tileCount));
    this.#region = region;
    this.#protocolVersion = agentProtocolVersion;
  }

  get description() {
    const reason = this.#versionMismatch || this.reason;
    if (this.interruption && !this.player.isConnected) return reason;
    return this.#regionName && `${translate("source_backup", { region: this.#regionName })} ${reason}`;
  }

  /** @param {AbortSignal} signal */
  async watch(signal) {
    const region = await this.#region;
    this.#urls = shuffleServers(region);
    this.#homeURLs = region.server_urls;
    this.#regionName = region.name;
    if (signal.aborted) return;
    this.outageTimer = new OutageTimer(this.player, signal);
    const handleFailure = (/** @type {unknown} */ error) => {
      const hasAnswered = error instanceof RequestError || error instanceof MediaPathError;
      this.interruption = hasAnswered ? formatError(error) : translate("server_silent");
    };
    const attempt = async () => {
      const url = await findAnsweringServer([...this.#urls.slice(this.#nextServerIndex), ...this.#urls.slice(0, this.#nextServerIndex)]);
      signal.throwIfAborted();
      this.#nextServerIndex = this.#urls.indexOf(url) + 1;
      await this.#watchServer(url, signal);
    };
    await this.repeatAttempt(attempt, handleFailure, signal);
  }

  /**
   * @param {string} url
   * @param {AbortSignal} signal
   */
  async #watchServer(url, signal) {
    const controller = new AbortController();
    const abort = () => controller.abort();
    // An isolated server may be the last that runs, and a slow link delays every ping, so the page leaves only for an available server.
    let isIsolated = false;
    let probeTime = performance.now();
    const isLossy = () => this.#pathLoss.pollIsLossy(this.player);
    const isUnusable = () => isIsolated || this.isUnresponsive || isLossy();
    const leaveUnusableServer = async () => {
      if (controller.signal.aborted) return;
      if (this.player.isConnected || url === this.#lossyURL) this.#lossyURL = "";
      // A lossy server is better than one that refuses the viewer.
      if (this.#lossyURL && this.refusal) {
        this.#nextServerIndex = this.#urls.indexOf(this.#lossyURL);
        abort();
      }
      if (!isUnusable() || performance.now() - probeTime < serverProbeIntervalMs) return;
      probeTime = performance.now();
      const availableURL = await findAvailableServer(this.#urls.filter((other) => other !== url));
      if (!availableURL || !isUnusable() || controller.signal.aborted) return;
      if (isLossy()) {
        this.#pathLoss.noteMove();
        this.#lossyURL = url;
      }
      this.refusal = "";
      this.#nextServerIndex = this.#urls.indexOf(availableURL);
      abort();
    };
    const probeTimer = setInterval(leaveUnusableServer, stallCheckIntervalMs);
    if (!this.#homeURLs.includes(url)) void this.#returnToHomeRegion(controller);
    const handleEvent = (/** @type {StreamEvent} */ event) => {
      isIsolated = Boolean(event.is_isolated);
      if (this.#protocolVersion) this.#versionMismatch = describeVersionMismatch(this.#protocolVersion, event.protocol_version);
    };
    signal.addEventListener("abort", abort);
    try {
      await this.watchEndpoint(url, handleEvent, controller.signal, this.#urls.length > 1);
    } finally {
      signal.removeEventListener("abort", abort);
      clearInterval(probeTimer);
      abort();
    }
  }

  /**
   * Aborts session, which is with the fallback region, once a server of the page's own serves it as well. No server ends it, and
   * either region may be cut off from the speakers.
   * @param {AbortController} session
   */
  async #returnToHomeRegion(session) {
    while (!session.signal.aborted) {
      await sleep(this.#homeProbeIntervalMs * (1 + Math.random()));
      const availableURL = session.signal.aborted ? undefined : await findAvailableServer(this.#homeURLs);
      if (availableURL === undefined || session.signal.aborted) continue;
      if (this.meeting?.phase === "live") {
        this.#homeProbeIntervalMs = Math.min(2 * this.#homeProbeIntervalMs, maxHomeProbeIntervalMs);
        const path = await probeMediaPath(`${availableURL}${this.player.path}`, trialMediaTimeoutMs, session.signal);
        const isUsable = path.hasMedia || (path.isConnected && this.player.getMediaAgeMs() > trialMediaTimeoutMs);
        if (!isUsable || session.signal.aborted) continue;
      }
      this.#nextServerIndex = this.#urls.indexOf(availableURL);
      session.abort();
    }
  }
}
