// The figures of a region or a site, their formats, and the thresholds at which they are marked.

/**
 * @typedef {object} Figures
 * @property {number} attendee_count
 * @property {number} delivered_rate
 * @property {number} egress_rate
 * @property {number} cap_rate 0 for a site.
 * @property {number | null} egress_share
 * @property {number | null} audio_on_time
 * @property {number | null} video_on_time
 * @property {number | null} whep_audio_sent
 * @property {number | null} whep_video_sent
 * @property {number | null} reduced_share
 * @property {number} refusal_rate
 *
 * @typedef {"" | "good" | "warning" | "bad"} Tone
 * @typedef {{text: string, tone?: Tone}} Value
 */

export const unmappedSiteName = "Outside the subnet map";
const countFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const rateFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const timeFormat = new Intl.DateTimeFormat(undefined, { timeStyle: "medium", hourCycle: "h23" });

/** @param {number} count */
export const formatCount = (count) => countFormat.format(count);

/** @param {number | Date} time */
export const formatTime = (time) => timeFormat.format(time);

/**
 * @param {number} value
 * @param {string} unit
 */
export function formatWithPrefix(value, unit) {
  const power = Math.min(Math.max(Math.floor(Math.log10(value) / 3), 0), 4);
  return `${rateFormat.format(value / 1000 ** power)} ${["", "k", "M", "G", "T"][power]}${unit}`;
}

/** @param {number} bitsPerSecond */
export const formatRate = (bitsPerSecond) => formatWithPrefix(bitsPerSecond, "bit/s");

/**
 * Rounds down, so that a share with any miss never reads 100%.
 * @param {number | null} share
 */
export function formatShare(share, digitCount = 1) {
  return share === null ? "–" : `${Math.floor(share * 100 * 10 ** digitCount + 1e-6) / 10 ** digitCount}%`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/**
 * @param {number | null} share
 * @param {number} warningShare
 * @param {number} badShare
 * @returns {Value}
 */
function describeOnTime(share, warningShare, badShare) {
  return { text: formatShare(share, 2), tone: share === null || share >= warningShare ? "" : share >= badShare ? "warning" : "bad" };
}

/** @param {Figures} figures */
export const describeAudio = (figures) => describeOnTime(figures.audio_on_time, 0.999, 0.99);

/** @param {Figures} figures */
export const describeVideo = (figures) => describeOnTime(figures.video_on_time, 0.99, 0.95);

/**
 * Returns the shares of audio and video that were sent to WHEP viewers, with the worse of their tones.
 * @param {Figures} figures
 * @returns {Value}
 */
export function describeSent(figures) {
  const values = [describeOnTime(figures.whep_audio_sent, 0.999, 0.99), describeOnTime(figures.whep_video_sent, 0.99, 0.95)];
  const text = figures.whep_audio_sent === null && figures.whep_video_sent === null ? "–" : values.map((value) => value.text).join(", ");
  return { text, tone: values.some(({ tone }) => tone === "bad") ? "bad" : values[0].tone || values[1].tone };
}

/**
 * Returns the end of a tile's detail for a share that was sent to WHEP viewers.
 * @param {number | null} share
 */
export const formatSentDetail = (share) => (share === null ? "" : `. WHEP viewers: ${formatShare(share, 2)} sent`);

/**
 * @param {Figures} figures
 * @returns {Value}
 */
export const describeReduced = (figures) => ({ text: formatShare(figures.reduced_share), tone: (figures.reduced_share ?? 0) > 0.05 ? "warning" : "" });

/**
 * Returns the part of the cap in use. Servers begin to refuse rescues at about 80%.
 * @param {Figures} figures
 * @returns {Value}
 */
export function describeCapUse(figures) {
  const use = figures.cap_rate > 0 ? figures.egress_rate / figures.cap_rate : null;
  return { text: formatShare(use, 0), tone: use === null || use < 0.75 ? "" : use <= 1 ? "warning" : "bad" };
}

/**
 * Names the cap that applies: its share of the delivered bytes, or the floor of a small audience.
 * @param {Figures} figures
 * @param {number} capShare
 */
export function describeCap(figures, capShare) {
  if (figures.cap_rate === 0) return `The cap is ${formatShare(capShare)} of delivered`;
  const hasFloor = figures.cap_rate > 1.01 * capShare * figures.delivered_rate;
  if (hasFloor) return `${describeCapUse(figures).text} of the cap, which its floor raises to ${formatRate(figures.cap_rate)}`;
  return `${formatShare(figures.egress_share)} of delivered; the cap is ${formatShare(capShare)}`;
}

/**
 * Returns the most common reason for not sharing, with its count.
 * @param {number[]} counts By the index of reasons.
 * @param {import("./console_api.js").Reason[]} reasons
 */
export function describeObstacle(counts, reasons) {
  const obstacles = counts.map((count, index) => ({ count, ...reasons[index] })).filter(({ count, key }) => count > 0 && key !== "shared" && key !== "not_needed");
  const [first] = obstacles.sort((left, right) => right.count - left.count);
  const otherCount = obstacles.slice(1).reduce((sum, { count }) => sum + count, 0);
  return first ? `${first.label}: ${formatCount(first.count)}${otherCount ? `, other: ${formatCount(otherCount)}` : ""}` : "–";
}
