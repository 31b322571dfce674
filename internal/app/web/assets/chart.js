// The four plots of a scope's figures over time.

import { createElement, getElement } from "./dom.js";
import { formatCount, formatRate, formatShare, formatTime } from "./figures.js";

const height = 140;
const margin = { top: 8, right: 6, bottom: 20, left: 70 };

/**
 * @typedef {import("./figures.js").Figures & {time: number, is_after_gap?: boolean}} Point
 * @typedef {object} Plot
 * @property {string} title
 * @property {[string, (point: Point) => number | null][]} lines
 * @property {(value: number) => string} format
 * @property {boolean} [isShare] The axis ends at 100% and need not start at 0.
 */

/** @type {Plot[]} */
const plots = [
  { title: "Audience", format: formatCount, lines: [["Attendees", (point) => point.attendee_count], ["Without main video", (point) => point.attendee_count * (point.reduced_share ?? 0)]] },
  { title: "Server egress", format: formatRate, lines: [["Egress", (point) => point.egress_rate], ["Cap", (point) => point.cap_rate || null]] },
  { title: "On time", format: (share) => formatShare(share, 2), isShare: true, lines: [["Audio", (point) => point.audio_on_time], ["Video", (point) => point.video_on_time]] },
  { title: "Refusals per second", format: formatCount, lines: [["Refusals", (point) => point.refusal_rate]] },
];

/**
 * @param {string} tagName
 * @param {Record<string, string | number>} attributes
 */
function createShape(tagName, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/**
 * Returns a round number that is at least value, and whose half is round too.
 * @param {number} value
 */
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * ([1, 2, 3, 4, 6, 8].find((factor) => factor * unit >= value * 0.9999) ?? 10);
}

/**
 * @param {Plot} plot
 * @param {Point[]} points
 * @param {[number, number]} span Unix times.
 * @param {number} width
 */
function drawPlot(plot, points, [start, end], width) {
  const series = plot.lines.map(([, getValue]) => points.map(getValue));
  const values = series.flat().filter((value) => value !== null);
  const [low, high] = plot.isShare ? [1 - roundUp(Math.max(0.01, 1 - Math.min(...values))), 1] : [0, 2 * Math.ceil(roundUp(Math.max(2, ...values)) / 2)];
  const getX = (/** @type {number} */ time) => margin.left + ((time - start) / Math.max(end - start, 1)) * (width - margin.left - margin.right);
  const getY = (/** @type {number} */ value) => margin.top + ((high - value) / (high - low)) * (height - margin.top - margin.bottom);
  const latest = plot.lines.flatMap(([name], index) => series[index].slice(-1).flatMap((value) => (value === null ? [] : `${name} ${plot.format(value)}`)));
  const svg = createShape("svg", { role: "img", "aria-label": `${plot.title}: ${latest.join(", ") || "no data"}` });
  for (const value of [low, (low + high) / 2, high]) {
    svg.append(createShape("line", { x1: margin.left, x2: width - margin.right, y1: getY(value), y2: getY(value) }));
    svg.append(createShape("text", { x: margin.left - 8, y: getY(value) + 4, "text-anchor": "end" }, plot.format(value)));
  }
  ["start", "middle", "end"].forEach((anchor, index) => {
    const time = start + (index * (end - start)) / 2;
    svg.append(createShape("text", { x: getX(time), y: height - 3, "text-anchor": anchor }, formatTime(1000 * time)));
  });
  series.forEach((line, lineIndex) => {
    const steps = line.map((value, index) => {
      if (value === null) return "";
      const position = `${getX(points[index].time).toFixed(1)} ${getY(value).toFixed(1)}`;
      return (line[index - 1] ?? null) === null || points[index].is_after_gap ? `M${position}h0` : `L${position}`;
    });
    svg.append(createShape("path", { class: `line-${lineIndex}`, d: steps.join("") }));
  });
  const legend = plot.lines.flatMap(([name], index) => (plot.lines.length > 1 && series[index].some((value) => value !== null) ? createElement("span", `line-${index}`, name) : []));
  return [createElement("figcaption", "", createElement("b", "", plot.title), ...legend), svg];
}

/**
 * Draws the plots into the element #charts.
 * @param {Point[]} points In the order of time.
 * @param {[number, number]} span The Unix times at the ends of the axis.
 */
export function drawCharts(points, span) {
  const container = getElement("charts", HTMLElement);
  while (container.children.length < plots.length) container.append(createElement("figure", "chart"));
  const width = container.children[0].clientWidth;
  const visible = points.filter((point) => point.time >= span[0] && point.time <= span[1]);
  plots.forEach((plot, index) => container.children[index].replaceChildren(...drawPlot(plot, visible, span, width)));
}
