// The console's live figures: tiles, problems, plots, and the tables of regions and sites.

import { drawCharts } from "./chart.js";
import { readServer } from "./console_api.js";
import { applyAction, askConfirmation } from "./console_control.js";
import { bindButton, getElement, setText, setVisible } from "./dom.js";
import * as figures from "./figures.js";
import { renderAlerts, renderTable, renderTiles } from "./widgets.js";

const { formatCount, formatRate, formatShare } = figures;
const recentSeconds = 300;
// No line joins two points that are further apart, since no server answered in between.
const maxPointGapSeconds = 10;
// The attendees of a server that has stopped play on, and another server counts them within this time.
const failoverSeconds = 15;
const timelineIntervalSeconds = 10;
// Further sites are reached through the filter.
const maxSiteRowCount = 100;

/**
 * @typedef {import("./figures.js").Figures & {name: string, sharing_counts: number[]}} ScopeState
 * @typedef {{name: string, state: string, error?: string, attendee_count: number, cap_waiting_count: number, problems?: {kind: string, subject: string, detail: string}[], recording: {health: string, is_stale: boolean, disk_error: string}}} ServerState
 * @typedef {ScopeState & {fallback_attendee_count: number, servers: ServerState[], sites: ScopeState[]}} RegionState
 * @typedef {{time: number, rehearsal: string, cap_share: number, total: ScopeState, regions: RegionState[], listener_counts?: Record<string, number>}} LiveState
 * @typedef {{region?: string, site?: string}} Scope
 * @typedef {import("./chart.js").Point} Point
 */

/** @param {Scope} scope */
const getScopeKey = (scope) => JSON.stringify([scope.region, scope.site]);

/** @param {RegionState["servers"][number]["recording"]} recording */
function isDiskHealthy({ health, disk_error }) {
  return health === "healthy" || (health === "deleted" && !disk_error);
}

/**
 * A chunk is saved once two servers of its speaker's region hold it.
 * @param {RegionState} region
 * @returns {import("./figures.js").Value}
 */
function describeRecording({ servers }) {
  if (servers.some((server) => server.state === "connecting")) return { text: "Checking" };
  const healthyCount = servers.filter(({ state, recording }) => (state === "running" || state === "draining") && isDiskHealthy(recording)).length;
  const text = `${healthyCount} of ${servers.length} disks`;
  if (healthyCount < 2) return { text: `At risk, ${text}`, tone: "bad" };
  return { text, tone: healthyCount < servers.length ? "warning" : "good" };
}

/** @param {RegionState} region */
function listProblems(region) {
  const problems = region.servers.flatMap(({ name, state, error, recording }) => {
    if (state === "unreachable") return `Server ${name} does not answer (${error?.split(": ").at(-1)}), so these figures omit any attendees that it serves.`;
    if (state === "rehearsing") return `Server ${name} is in a rehearsal.`;
    if (state === "elsewhere") return `Server ${name} takes no part: it ${error}.`;
    if (state === "starting" || state === "draining") return `Server ${name} is ${state}.`;
    if (state === "connecting") return [];
    const lines = state === "running" ? [] : [`Server ${name} is ${state}: ${error}.`];
    if (!isDiskHealthy(recording)) lines.push(`Recording on ${name}: ${recording.health}${recording.disk_error && ` (${recording.disk_error})`}.`);
    return lines;
  });
  // Several servers may report one fault.
  const found = new Map(region.servers.flatMap(({ name, problems = [] }) => problems.map(({ kind, subject, detail }) => [`${kind} ${subject}`, `${name} reports: ${detail}`])));
  problems.push(...found.values());
  if (describeRecording(region).tone === "bad") problems.push(`Region ${region.name} has fewer than two confirmed healthy disks, so its speakers' media may not be saved.`);
  if (region.fallback_attendee_count > 0) {
    problems.push(`${formatCount(region.fallback_attendee_count)} in ${region.name} use its fallback region, because they do not reach its own servers.`);
  }
  const waitingCount = region.servers.reduce((sum, server) => sum + server.cap_waiting_count, 0);
  if (waitingCount > 0) {
    problems.push(`${formatCount(waitingCount)} in ${region.name} receive nothing: no peer can supply them, and the egress cap has no room. An operator can raise it.`);
  }
  return problems;
}

/**
 * Reports whether the console's server has polled all servers of region. Until then its figures are too low.
 * @param {RegionState} region
 */
const isComplete = (region) => region.servers.every((server) => server.state !== "connecting");

/**
 * Returns columns whose figures are blank in the rows that are not complete.
 * @template T
 * @param {(row: T) => boolean} isRowComplete
 * @param {import("./widgets.js").Column<T>[]} columns
 * @returns {import("./widgets.js").Column<T>[]}
 */
function hideIncompleteFigures(isRowComplete, columns) {
  return columns.map((column) => ({ ...column, getContent: (row) => (isRowComplete(row) ? column.getContent(row) : "–") }));
}

/** @param {ScopeState} scope */
function hasProblem(scope) {
  return scope.refusal_rate > 0 || [figures.describeAudio, figures.describeVideo, figures.describeSent, figures.describeReduced].some((describe) => describe(scope).tone);
}

/** The part of the page that shows the figures of the last seconds, and their history. */
export class StatisticsPanel {
  /** @type {LiveState | undefined} */
  state;
  /** @type {Scope} */
  #scope = {};
  /** @type {Map<string, Point[]>} The points that this page has received, by scope. */
  #recent = new Map();
  /** @type {{points: Point[], requestTime: number, isLoading?: boolean}} The servers' history of the scope. */
  #timeline = { points: [], requestTime: 0 };
  /** @type {Map<string, number>} When each server that has stopped or may stop last counted attendees. */
  #audienceTimes = new Map();

  /** @param {import("./console_control.js").ControlPanel} control */
  constructor(control) {
    this.control = control;
    bindButton("all-regions", () => this.#selectScope({}));
    for (const id of ["range", "only-problems", "site-filter"]) getElement(id, HTMLElement).addEventListener("input", () => this.render());
  }

  /** @param {LiveState} state */
  addState(state) {
    if (state.rehearsal !== this.state?.rehearsal) {
      this.#recent.clear();
      this.#timeline = { points: [], requestTime: 0 };
    }
    this.state = state;
    const addPoint = (/** @type {Scope} */ scope, /** @type {ScopeState} */ current) => {
      const points = this.#recent.get(getScopeKey(scope)) ?? [];
      points.push({ ...current, time: state.time, is_after_gap: state.time - (points.at(-1)?.time ?? state.time) > maxPointGapSeconds });
      while (points[0].time < state.time - recentSeconds) points.shift();
      this.#recent.set(getScopeKey(scope), points);
    };
    for (const { name, state: serverState, attendee_count: count } of state.regions.flatMap(({ servers }) => servers)) {
      if (count > 0) this.#audienceTimes.set(name, state.time);
      else if (serverState === "running" || serverState === "draining") this.#audienceTimes.delete(name);
    }
    const isCounted = (/** @type {RegionState} */ region) => isComplete(region) && !this.#lacksAttendees(region, state.time);
    if (state.regions.every(isCounted)) addPoint({}, state.total);
    for (const region of state.regions.filter(isCounted)) {
      addPoint({ region: region.name }, region);
      for (const site of region.sites) addPoint({ region: region.name, site: site.name }, site);
    }
    this.render();
  }

  /**
   * Reports whether a server of region has stopped so recently that no other counts its attendees yet.
   * @param {RegionState} region
   * @param {number} time
   */
  #lacksAttendees({ servers }, time) {
    return servers.some(({ name, attendee_count: count }) => count === 0 && time - (this.#audienceTimes.get(name) ?? -Infinity) <= failoverSeconds);
  }

  render() {
    if (!this.state) return;
    const raisedCap = this.state.cap_share > this.control.session.cap_share ? [`An operator has raised the egress cap to ${formatShare(this.state.cap_share)}.`] : [];
    renderAlerts([...this.state.regions.flatMap(listProblems), ...raisedCap]);
    this.#renderTiles(this.state);
    this.#renderCharts(this.state);
    this.#renderRegions(this.state);
    this.renderSites();
  }

  /** @param {Scope} scope */
  #selectScope(scope) {
    this.#scope = scope;
    this.#timeline = { points: [], requestTime: 0 };
    setText("scope-name", scope.site === undefined ? (scope.region ?? "All regions") : `${scope.site || figures.unmappedSiteName}, ${scope.region}`);
    setVisible("all-regions", scope.region !== undefined);
    this.render();
    getElement("charts", HTMLElement).scrollIntoView({ block: "nearest" });
  }

  /** @param {LiveState} state */
  #renderTiles({ time, total, regions }) {
    const servers = regions.flatMap((region) => region.servers);
    const tones = regions.map((region) => describeRecording(region).tone ?? "");
    /** @type {"bad" | "warning" | "good"} */
    const tone = /** @type {const} */ (["bad", "warning"]).find((candidate) => tones.includes(candidate)) ?? "good";
    const recording = { text: { bad: "At risk", warning: "Degraded", good: "Healthy" }[tone], tone };
    /** @type {Parameters<typeof renderTiles>[0]} */
    const tiles = [
      regions.some((region) => this.#lacksAttendees(region, time))
        ? { title: "Audience", value: { text: formatCount(total.attendee_count), tone: "warning" }, detail: "Without those of a server that has just stopped" }
        : { title: "Audience", value: { text: formatCount(total.attendee_count) }, detail: `${formatCount(total.sharing_counts[0])} can share` },
      { title: "Server egress", value: { text: formatRate(total.egress_rate), tone: figures.describeCapUse(total).tone }, detail: figures.describeCap(total, this.control.session.cap_share) },
      { title: "Audio on time", value: figures.describeAudio(total), detail: `Of what was owed in the last 5 s${figures.formatSentDetail(total.whep_audio_sent)}` },
      { title: "Video on time", value: figures.describeVideo(total), detail: `${formatShare(total.reduced_share)} without main video${figures.formatSentDetail(total.whep_video_sent)}` },
      { title: "Refusals", value: { text: `${formatCount(total.refusal_rate)}/s`, tone: total.refusal_rate > 0 ? "warning" : "" }, detail: "Rescues and viewers not served" },
      { title: "Recording", value: recording, detail: `${servers.filter((server) => isDiskHealthy(server.recording)).length} of ${servers.length} disks healthy` },
    ];
    renderTiles(regions.every(isComplete) ? tiles : tiles.map(({ title }) => ({ title, value: { text: "Checking" }, detail: "Asking the servers" })));
  }

  /** @param {LiveState} state */
  #renderCharts(state) {
    const timeline = this.#timeline;
    const isWhole = getElement("range", HTMLSelectElement).value === "whole";
    if (!timeline.isLoading && (timeline.requestTime === 0 || (isWhole && state.time - timeline.requestTime >= timelineIntervalSeconds))) {
      Object.assign(timeline, { isLoading: true, requestTime: state.time });
      // After a failure the plots keep their points.
      readServer(`timeline?${new URLSearchParams({ ...this.#scope, rehearsal: state.rehearsal })}`).catch(() => timeline.points).then((points) => {
        Object.assign(timeline, { isLoading: false, points });
        this.render();
      });
    }
    const recent = this.#recent.get(getScopeKey(this.#scope)) ?? [];
    if (isWhole && timeline.points.length > 1) {
      drawCharts(timeline.points, [timeline.points[0].time, timeline.points[timeline.points.length - 1].time]);
      return;
    }
    const points = [...timeline.points.filter((point) => point.time < (recent[0]?.time ?? Infinity)), ...recent];
    drawCharts(points, [Math.min(Math.max(points[0]?.time ?? Infinity, state.time - recentSeconds), state.time - 30), state.time]);
  }

  /**
   * @param {string} text
   * @param {Scope} scope
   */
  #describeScopeButton(text, scope) {
    return { text, className: "is-link", label: `Plot ${text}`, isPressed: getScopeKey(scope) === getScopeKey(this.#scope), onClick: () => this.#selectScope(scope) };
  }

  /** @param {LiveState} state */
  #renderRegions(state) {
    renderTable("regions", [
      { title: "Region", isText: true, getContent: (region) => this.#describeScopeButton(region.name, { region: region.name }) },
      ...hideIncompleteFigures(isComplete, [
        { title: "Audience", getContent: (region) => formatCount(region.attendee_count) },
        { title: "Egress", getContent: (region) => formatRate(region.egress_rate) },
        { title: "Of delivered", getContent: (region) => formatShare(region.egress_share) },
        { title: "Of cap", getContent: figures.describeCapUse },
        ...qualityColumns,
      ]),
      { title: "Recording", getContent: describeRecording },
    ], state.regions, (region) => region.name);
  }

  /** @param {string} site */
  #describePeering(site) {
    const isOff = this.control.state?.disabled_sites?.includes(site) ?? false;
    if (!site || !this.control.canModerate()) return isOff ? "Off" : "–";
    const question = { title: `Turn off peering in ${site}?`, text: "Servers will feed each of its attendees. That loads the site's link, and may reduce quality under the egress cap.", label: "Turn off", isDangerous: true };
    const onClick = async () => (isOff || (await askConfirmation(question))) && applyAction({ kind: isOff ? "enable_peering" : "disable_peering", text: site });
    const text = isOff ? "Turn on" : "Turn off";
    return { text, label: `${text} peering in ${site}`, className: isOff ? "is-small is-danger" : "is-small", onClick };
  }

  renderSites() {
    const filter = getElement("site-filter", HTMLInputElement).value.trim().toLowerCase();
    const needsProblem = getElement("only-problems", HTMLInputElement).checked;
    const sites = (this.state?.regions ?? []).flatMap((region) => region.sites.map((site) => ({ ...site, region: region.name, isComplete: isComplete(region), label: site.name || figures.unmappedSiteName })));
    const matches = sites.filter((site) => `${site.label} ${site.region}`.toLowerCase().includes(filter) && (!needsProblem || hasProblem(site)));
    const shown = matches.slice(0, maxSiteRowCount);
    renderTable("sites", [
      { title: "Site", isText: true, getContent: (site) => this.#describeScopeButton(site.label, { region: site.region, site: site.name }) },
      { title: "Region", getContent: (site) => site.region },
      ...hideIncompleteFigures((/** @type {(typeof sites)[number]} */ site) => site.isComplete, [
        { title: "Audience", getContent: (site) => formatCount(site.attendee_count) },
        { title: "Egress", getContent: (site) => formatRate(site.egress_rate) },
        ...qualityColumns,
      ]),
      { title: "Cannot share", isText: true, getContent: (site) => figures.describeObstacle(site.sharing_counts, this.control.session.reasons) },
      { title: "Peering", getContent: (site) => this.#describePeering(site.name) },
    ], shown, (site) => getScopeKey({ region: site.region, site: site.name }));
    setText("site-count", sites.length === 0 ? "Sites appear as their attendees join." : shown.length < sites.length ? `Showing ${shown.length} of ${formatCount(sites.length)} sites. The filters reach the others.` : "");
  }
}

/** @type {import("./widgets.js").Column<ScopeState>[]} */
const qualityColumns = [
  { title: "Audio", getContent: figures.describeAudio },
  { title: "Video", getContent: figures.describeVideo },
  { title: "WHEP sent", getContent: figures.describeSent },
  { title: "Reduced", getContent: figures.describeReduced },
  { title: "Refusals/s", getContent: (scope) => ({ text: formatCount(scope.refusal_rate), tone: scope.refusal_rate > 0 ? "warning" : "" }) },
];
