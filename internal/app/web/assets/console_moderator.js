// The console of a moderator, which has only the questions and the polls.

import { followStreams, getPageURL } from "./console_api.js";
import { ModerationPanel } from "./console_moderation.js";
import { getElement, setPill, setText, setVisible } from "./dom.js";

/** @typedef {{server: string, meeting: string, phase: "waiting" | "live" | "ended", rehearsal: string}} PhaseState A `console.phaseState`. */

const phasePills = /** @type {const} */ ({ waiting: ["Not live yet", "neutral"], live: ["Live", "live"], ended: ["Ended", "neutral"] });

/**
 * Runs until a server refuses the link.
 * @param {import("./console_api.js").Session} session
 */
export async function runModeratorConsole(session) {
  const [content, panels] = [getElement("content", HTMLElement), getElement("moderation", HTMLElement)];
  const details = /** @type {HTMLElement} */ (panels.parentElement);
  details.replaceChildren(panels);
  content.replaceChildren(details);
  content.classList.remove("console");
  const moderation = new ModerationPanel(session);
  const renderState = (/** @type {PhaseState} */ { server, meeting, phase, rehearsal }) => {
    if (meeting !== session.meeting) return location.assign(getPageURL("/console"));
    content.hidden = false;
    content.classList.remove("is-stale");
    setPill("connection", `Connected to ${server}`, "good");
    const [text, tone] = rehearsal ? /** @type {const} */ (["Rehearsal", "warning"]) : phasePills[phase];
    setPill("phase", text, tone);
    setText("notice", rehearsal ? "Questions and polls return after the network rehearsal." : phase === "ended" ? "The meeting has ended. A producer can export its questions and polls." : "");
    moderation.setActive(!rehearsal && phase !== "ended");
  };
  try {
    await followStreams({ "phase/events": renderState }, () => {
      content.classList.add("is-stale");
      setPill("connection", "Reconnecting", "warning");
    });
  } finally {
    moderation.setActive(false);
    for (const id of ["connection", "phase", "notice"]) setVisible(id, false);
  }
}
