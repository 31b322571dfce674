// The console's list of the sources of automatic captions, and their problems.

import { createElement, getElement, getEnglishLanguageName, setVisible } from "./dom.js";
import { setContent, syncChildren } from "./widgets.js";

const stateNames = { active: "on", standby: "standby", overridden: "overridden by a captioner" };

/** @typedef {{id: string, name: string, languages: string[], states: Record<string, keyof typeof stateNames>, problems?: string[], has_failed?: boolean}} CaptionSource A `board.SourceStatus`. */

/**
 * @param {CaptionSource[]} sources
 * @param {import("./console_control.js").Speaker[]} speakers
 */
export function renderCaptionSources(sources, speakers) {
  // A report has only the speaker's ID, so that the text log stores no name.
  const addName = (/** @type {string} */ problem) => problem.replace(/speaker (\d+)/, (text, id) => speakers.find((speaker) => speaker.id === Number(id))?.name || text);
  setVisible("caption-sources-card", sources.length > 0);
  /** Returns the names of the sources that have taken over all languages of a failed one, or "" if one has none. */
  const getSuccessors = (/** @type {string[]} */ languages) => {
    const names = languages.map((tag) => sources.find(({ states }) => states[tag] && states[tag] !== "standby")?.name);
    return names.every(Boolean) ? [...new Set(names)].join(" and ") : "";
  };
  const createRow = () => createElement("li", "", createElement("strong", ""), createElement("p", "muted"));
  syncChildren(getElement("caption-sources", HTMLElement), sources, ({ id }) => id, createRow, (row, { name, languages, states, has_failed: hasFailed }) => {
    setContent(row.children[0], { text: name });
    const failure = getSuccessors(languages) ? `Stopped reporting. ${getSuccessors(languages)} took over.` : "Stopped reporting.";
    setContent(row.children[1], { text: hasFailed ? failure : languages.map((tag) => `${getEnglishLanguageName(tag)}: ${stateNames[states[tag]]}`).join(" · ") });
  });
  const alerts = sources.flatMap(({ name, languages, problems = [], has_failed: hasFailed }) => {
    const failures = getSuccessors(languages) ? [] : ["The program has stopped reporting."];
    return (hasFailed ? failures : problems).map((problem) => `Automatic captions on ${name}: ${addName(problem)}`);
  });
  syncChildren(getElement("caption-alerts", HTMLElement), [...new Set(alerts)], (text) => text, (text) => createElement("li", "", text), () => {});
}
