// A poll's results, for attendees, speakers and the console.

import { createElement } from "./dom.js";
import { formatNumber, formatPercent, translate } from "./messages.js";
import { setContent, syncChildren } from "./widgets.js";

/** @param {number} count */
export function formatVoteCount(count) {
  return translate("vote_count", { count });
}

/**
 * Creates an element for users' text, which may be in any writing direction.
 * @param {"h2" | "p" | "span"} tagName
 */
export function createUserText(tagName) {
  return Object.assign(createElement(tagName, ""), { dir: "auto" });
}

/**
 * Gives container one bar for each option, and returns the number of votes.
 * @param {Element} container
 * @param {string[]} options
 * @param {number[] | undefined} counts Without it, only the options are shown.
 */
export function renderPollResults(container, options, counts) {
  const totalCount = counts?.reduce((sum, count) => sum + count, 0) ?? 0;
  const createBar = () => createElement("p", "", createUserText("span"), createElement("span", ""));
  syncChildren(container, [...options.keys()], (index) => `result ${index}`, createBar, (bar, index) => {
    const percent = Math.round((100 * (counts?.[index] ?? 0)) / Math.max(totalCount, 1));
    const share = `${percent}%`;
    if (bar.style.getPropertyValue("--share") !== share) bar.style.setProperty("--share", share);
    setContent(bar.children[0], { text: options[index] });
    setContent(bar.children[1], { text: counts ? `${formatPercent(percent / 100)} (${formatNumber(counts[index])})` : "" });
  });
  return totalCount;
}
