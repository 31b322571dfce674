// The questions that moderators have sent to the speakers, and the polls. speaker_list.go in the Go package board defines the values.

import { createElement, getElement, setVisible } from "./dom.js";
import { createUserText, formatVoteCount, renderPollResults } from "./poll_results.js";
import { setContent, syncChildren } from "./widgets.js";

/** @typedef {import("./live_text.js").Content & Partial<import("./live_text.js").PollEntry> & {id: string}} SpeakerItem */

/**
 * Returns the questions, and then the polls.
 * @param {import("./speaker_view.js").SpeakerState | undefined} state
 * @returns {SpeakerItem[]}
 */
export function listSpeakerItems(state) {
  if (state?.view.phase === "ended" || state?.state === "refused") return [];
  const items = Object.values(state?.text ?? {}).map((value) => JSON.parse(value)).filter(Boolean);
  // An item that moves to another key is under both for a moment.
  return [...new Map(items.map((item) => [item.id, item])).values()];
}

/**
 * @param {SpeakerItem} poll
 * @param {number} voteCount
 */
function describePoll({ state, is_provisional: isProvisional }, voteCount) {
  if (state !== "shared") return state === "open" ? "Poll · Voting is open" : "Poll · Voting is closed, and the results are not shown yet";
  return `Poll · ${formatVoteCount(voteCount)}${isProvisional ? " so far; the result is not final" : ""}`;
}

/** @param {SpeakerItem[]} items */
export function renderSpeakerItems(items) {
  setVisible("speaker-text-card", items.length > 0);
  const createRow = (/** @type {SpeakerItem} */ { options }) => {
    return createElement("li", "", createUserText("p"), Object.assign(createElement("div", "poll-options"), { hidden: !options }), createElement("p", "muted"));
  };
  syncChildren(getElement("speaker-text", HTMLElement), items, ({ id }) => id, createRow, ({ children: [title, results, note] }, item) => {
    setContent(title, { text: item.text });
    setContent(note, { text: item.options ? describePoll(item, renderPollResults(results, item.options, item.counts)) : (item.name ?? "Anonymous") });
  });
}
