// The report of a meeting or a rehearsal.

import { drawCharts } from "./chart.js";
import { callServer, readServer, runCommand, startPage } from "./console_api.js";
import { bindButton, getElement, setText, setVisible } from "./dom.js";
import * as figures from "./figures.js";
import { renderAlerts, renderLog, renderTable, renderTiles } from "./widgets.js";

const { formatCount, formatDuration, formatShare, formatWithPrefix } = figures;
// The CSV file has the rest.
const maxAttendeeRowCount = 200;
// Microsoft's guide to call quality allows 3% of poor streams.
const minGoodSessionShare = 0.97;
const fileNames = ["sites", "attendees", "replay-viewers"];

/**
 * @typedef {{meeting: string, rehearsal: string}} Period
 * @typedef {import("./figures.js").Figures & {region: string, site: string | null, person_count: number, peak_count: number, good_session_share: number | null, reason_counts: number[],
 *     delivered_bytes: number, egress_bytes: number, refusal_count: number, recording_faults: string[]}} Row
 * @typedef {{region: string, site: string, subject: string, name: string, seconds: number, supplying_seconds: number, reason_index: number, has_good_session: boolean | null}} Attendee
 * @typedef {Period & {start?: string, end: string, cap_share: number, raised_cap_share: number, reasons: import("./console_api.js").Reason[], total: Row, rows: Row[], attendees: Attendee[],
 *     replay_viewers: {subject: string, name: string, seconds: number}[],
 *     timeline: import("./chart.js").Point[], warnings: string[], advice: string[], log: import("./widgets.js").LogEntry[] | null, speakers: {id: number, name: string}[] | null}} Report
 */

const dateFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

/**
 * @param {Row} row
 * @returns {import("./figures.js").Value}
 */
const describeSessions = ({ good_session_share: share }) => ({ text: formatShare(share), tone: share === null ? "" : share >= minGoodSessionShare ? "good" : "warning" });

/** @param {Report} report */
function renderTotals({ total, cap_share, reasons }) {
  const hasFault = total.recording_faults.length > 0;
  renderTiles([
    { title: "People", value: { text: formatCount(total.person_count) }, detail: `Peak audience ${formatCount(total.peak_count)}` },
    { title: "Server egress", value: { text: formatWithPrefix(total.egress_bytes, "B"), tone: figures.describeCapUse(total).tone }, detail: figures.describeCap(total, cap_share) },
    { title: "Good sessions", value: describeSessions(total), detail: "People with a prompt start, and 99% of audio and video on time" },
    { title: "Audio on time", value: figures.describeAudio(total), detail: `${formatWithPrefix(total.delivered_bytes, "B")} of media delivered${figures.formatSentDetail(total.whep_audio_sent)}` },
    { title: "Video on time", value: figures.describeVideo(total), detail: `${formatShare(total.reduced_share)} without main video${figures.formatSentDetail(total.whep_video_sent)}` },
    { title: "Refusals", value: { text: formatCount(total.refusal_count) }, detail: "Rescues and viewers not served" },
    { title: "Recording disks", value: { text: hasFault ? "Faults" : "No faults", tone: hasFault ? "warning" : "good" }, detail: "Slow or full, while live" },
  ]);
  const rows = reasons.map((reason, index) => ({ ...reason, count: total.reason_counts[index] })).filter((row) => row.count > 0);
  renderTable("reasons", [
    { title: "Outcome", isText: true, getContent: (row) => row.label },
    { title: "People", getContent: (row) => formatCount(row.count) },
    { title: "Share", getContent: (row) => formatShare(row.count / total.person_count) },
    { title: "Explanation", isText: true, getContent: (row) => row.explanation },
  ], rows.sort((left, right) => right.count - left.count), (row) => row.key);
}

/** @param {Report} report */
function renderScopes({ rows, reasons }) {
  renderTable("scopes", [
    { title: "Region or site", isText: true, getContent: (row) => (row.site === null ? row.region : row.site || figures.unmappedSiteName) },
    { title: "People", getContent: (row) => formatCount(row.person_count) },
    { title: "Peak", getContent: (row) => formatCount(row.peak_count) },
    { title: "Egress", getContent: (row) => formatWithPrefix(row.egress_bytes, "B") },
    { title: "Of delivered", getContent: (row) => formatShare(row.egress_share) },
    { title: "Good sessions", getContent: describeSessions },
    { title: "Audio", getContent: figures.describeAudio },
    { title: "Video", getContent: figures.describeVideo },
    { title: "WHEP sent", getContent: figures.describeSent },
    { title: "Reduced", getContent: figures.describeReduced },
    { title: "Refusals", getContent: (row) => formatCount(row.refusal_count) },
    { title: "Shared", getContent: (row) => formatCount(row.reason_counts[reasons.findIndex((reason) => reason.key === "shared")]) },
    { title: "Could not share", isText: true, getContent: (row) => figures.describeObstacle(row.reason_counts, reasons) },
  ], rows, (row) => JSON.stringify([row.region, row.site]), (row) => row.site === null);
}

/**
 * Returns text in lower case and without accents.
 * @param {string} text
 */
const foldText = (text) => text.toLowerCase().normalize("NFD").replace(/\p{Mn}/gu, "");

/** @param {Report} report */
function renderAttendees({ attendees, reasons }) {
  const filter = foldText(getElement("attendee-filter", HTMLInputElement).value.trim());
  const reasonKey = getElement("reason-filter", HTMLSelectElement).value;
  const matches = attendees.filter((row) => (!reasonKey || reasons[row.reason_index].key === reasonKey) && foldText(`${row.name} ${row.subject} ${row.site} ${row.region}`).includes(filter));
  const isExact = (/** @type {Attendee} */ row) => Number(foldText(row.subject) === filter || foldText(row.name) === filter);
  if (filter) matches.sort((left, right) => isExact(right) - isExact(left));
  const shown = matches.slice(0, maxAttendeeRowCount);
  renderTable("attendees", [
    { title: "Name", isText: true, getContent: (row) => row.name || "–" },
    { title: "Subject", isText: true, getContent: (row) => row.subject },
    { title: "Region", isText: true, getContent: (row) => row.region },
    { title: "Site", isText: true, getContent: (row) => row.site || "–" },
    { title: "Present", getContent: (row) => formatDuration(row.seconds) },
    { title: "Session", isText: true, getContent: (row) => (row.has_good_session === null ? "–" : row.has_good_session ? "Good" : "Poor") },
    { title: "Sharing", isText: true, getContent: (row) => reasons[row.reason_index].label + (row.supplying_seconds ? ` for ${formatDuration(row.supplying_seconds)}` : "") },
  ], shown, (row) => JSON.stringify([row.region, row.site, row.subject]));
  setText("attendee-count", `Showing ${formatCount(shown.length)} of ${formatCount(matches.length)}.${shown.length < matches.length ? " The filters and the CSV file reach the others." : ""}`);
}

/** @param {Report} report */
function renderReplayViewers({ replay_viewers: viewers }) {
  const filter = foldText(getElement("viewer-filter", HTMLInputElement).value.trim());
  const matches = viewers.filter((row) => foldText(`${row.name} ${row.subject}`).includes(filter));
  const shown = matches.slice(0, maxAttendeeRowCount);
  setVisible("replay-content", viewers.length > 0);
  renderTable("replay-viewers", [
    { title: "Name", isText: true, getContent: (row) => row.name || "–" },
    { title: "Subject", isText: true, getContent: (row) => row.subject },
    { title: "Watched", getContent: (row) => formatDuration(row.seconds) },
  ], shown, (row) => row.subject);
  setText("viewer-count", `Showing ${formatCount(shown.length)} of ${formatCount(matches.length)}. A part that somebody watched twice counts once.`);
}

/** @param {Report} report */
function renderCharts({ start, end, timeline }) {
  if (start) drawCharts(timeline, [Date.parse(start) / 1000, Date.parse(end) / 1000]);
}

/** @param {boolean} isEnabled */
function enableDownloads(isEnabled) {
  for (const name of fileNames) getElement(`download-${name}`, HTMLButtonElement).disabled = !isEnabled;
}

/**
 * Removes the shown report, so that its figures never stand under another one's name.
 * @param {string} summary
 */
function clearReport(summary) {
  setText("title", "Report");
  setText("summary", summary);
  renderAlerts([]);
  for (const id of ["content", "replay-content"]) setVisible(id, false);
  enableDownloads(false);
}

/** @param {Report} report */
function renderReport(report) {
  enableDownloads(true);
  setText("title", `${report.meeting} · ${report.rehearsal ? "Rehearsal report" : "Report"}`);
  const raisedCap = `An operator raised the egress cap from ${figures.formatShare(report.cap_share)} to ${figures.formatShare(report.raised_cap_share)}. The actions below say when.`;
  renderAlerts([...report.warnings, ...report.advice, ...(report.raised_cap_share > 0 ? [raisedCap] : []), ...report.total.recording_faults.map((fault) => `Recording on ${fault}.`)]);
  setVisible("content", Boolean(report.start));
  renderReplayViewers(report);
  if (!report.start) {
    setText("summary", "There are no figures. A report covers the time in which the meeting is live and has attendees.");
    return;
  }
  const [start, end] = [new Date(report.start), new Date(report.end)];
  setText("summary", `${dateFormat.formatRange(start, end)}, ${formatDuration((end.getTime() - start.getTime()) / 1000)}.${report.warnings.length > 0 ? " This report may be incomplete." : ""}`);
  for (const render of [renderTotals, renderCharts, renderScopes, renderAttendees]) render(report);
  setVisible("log-card", Boolean(report.log?.length));
  renderLog(report.log ?? [], report.speakers ?? []);
}

/** @param {Period} period */
const formatQuery = ({ meeting, rehearsal }) => new URLSearchParams({ meeting, rehearsal });

/**
 * A link cannot send the token, so the file passes through memory.
 * @param {Period} period
 * @param {string} name
 */
async function downloadFile(period, name) {
  const contents = await (await callServer("GET", `report/${name}?${formatQuery(period)}`)).blob();
  const link = Object.assign(document.createElement("a"), { href: URL.createObjectURL(contents), download: [period.meeting, period.rehearsal, name].filter(Boolean).join("-") });
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}

await startPage(async (session) => {
  document.title = `${session.meeting} – report`;
  /** @type {(Period & {start: number})[]} */
  const periods = await readServer("reports");
  const selector = getElement("period", HTMLSelectElement);
  selector.append(...periods.map(({ meeting, rehearsal, start }) => new Option(rehearsal ? `Rehearsal, ${dateFormat.format(1000 * start)}` : `Meeting ${meeting}`)));
  selector.selectedIndex = Math.max(periods.findIndex((period) => period.start > 0 && period.meeting === session.meeting), 0);
  getElement("reason-filter", HTMLSelectElement).append(...session.reasons.map((reason) => new Option(reason.label, reason.key)));
  /** @type {Report} */
  let report;
  let loadCount = 0;
  const loadReport = async () => {
    const loadIndex = ++loadCount;
    clearReport("Collecting the servers' figures…");
    const loaded = await readServer(`report?${formatQuery(periods[selector.selectedIndex])}`).catch((error) => {
      if (loadIndex === loadCount) clearReport("This report could not be loaded. Reload the page to try again.");
      throw error;
    });
    if (loadIndex === loadCount) renderReport((report = loaded));
  };
  await loadReport();
  setVisible("commands", true);
  selector.addEventListener("change", () => runCommand(loadReport));
  for (const id of ["attendee-filter", "reason-filter"]) getElement(id, HTMLElement).addEventListener("input", () => renderAttendees(report));
  getElement("viewer-filter", HTMLElement).addEventListener("input", () => renderReplayViewers(report));
  for (const name of fileNames) bindButton(`download-${name}`, () => runCommand(() => downloadFile(report, `${name}.csv`)));
  addEventListener("resize", () => renderCharts(report));
});
