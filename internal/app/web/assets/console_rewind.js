// The console's card that turns rewinding off, and cuts spans from it.

import { showError } from "./console_api.js";
import { applyAction, askConfirmation } from "./console_control.js";
import { bindButton, createElement, getElement, setText, setVisible } from "./dom.js";
import { formatTime } from "./figures.js";
import { setContent, syncChildren } from "./widgets.js";

/** @typedef {{is_off: boolean, cuts: {start: string, end: string}[] | null}} RewindState */

const recentSpanMs = 60_000;

/**
 * Returns the Unix milliseconds of the local time of day in input, on the day that puts it nearest to now.
 * @param {HTMLInputElement} input
 * @param {number} now
 */
function readTime(input, now) {
  const [hours, minutes, seconds = 0] = input.value.split(":").map(Number);
  const times = [-1, 0, 1].map((dayCount) => {
    const date = new Date(now);
    date.setDate(date.getDate() + dayCount);
    return date.setHours(hours, minutes, seconds, 0);
  });
  return times.sort((left, right) => Math.abs(left - now) - Math.abs(right - now))[0];
}

export class RewindPanel {
  /** @param {import("./console_api.js").Session} session */
  constructor(session) {
    // A cut is on the servers' clock, like the times in the list of actions.
    const clockOffsetMs = session.server_time_ms - Date.now();
    const [startInput, endInput] = [getElement("cut-start", HTMLInputElement), getElement("cut-end", HTMLInputElement)];
    bindButton("select-recent", () => {
      const endTime = Date.now() + clockOffsetMs + 1000; // The field omits the fraction of a second.
      [startInput.value, endInput.value] = [endTime - recentSpanMs, endTime].map((time) => new Date(time).toTimeString().slice(0, 8));
    });
    getElement("cut-form", HTMLFormElement).addEventListener("submit", async (event) => {
      event.preventDefault();
      const [startTime, endTime] = [startInput, endInput].map((input) => readTime(input, Date.now() + clockOffsetMs));
      const span = `${formatTime(startTime)} to ${formatTime(endTime)}`;
      if (startTime >= endTime) return showError(`Nothing was cut. The span is ${span}, expected a start before its end.`);
      const text = "Within 10 s nobody can rewind to it. The recording and the replay keep it. This cannot be undone.";
      if (!(await askConfirmation({ title: `Cut ${span} from rewind?`, text, label: "Cut", isDangerous: true }))) return;
      if (await applyAction({ kind: "cut_rewind", text: `${startTime}-${endTime}` })) startInput.value = endInput.value = "";
    });
  }

  /**
   * @param {RewindState | undefined} state Undefined hides the card.
   * @param {boolean} isLive
   */
  render(state, isLive) {
    setVisible("rewind-card", state !== undefined);
    const isOff = Boolean(state?.is_off);
    setText("rewind-state", isOff ? "Off. Attendees watch only live." : "Attendees can pause, and rewind to the start.");
    const command = isOff ? "Turn on" : "Turn off";
    setContent(getElement("toggle-rewind", HTMLElement), { text: command, label: `${command} rewind`, onClick: () => applyAction({ kind: isOff ? "enable_rewind" : "disable_rewind" }) });
    setVisible("cut-form", isLive);
    const spans = (state?.cuts ?? []).map(({ start, end }) => `Cut: ${formatTime(new Date(start))} to ${formatTime(new Date(end))}`);
    setVisible("cuts", spans.length > 0);
    syncChildren(getElement("cuts", HTMLElement), spans, (span) => span, (span) => createElement("li", "", span), () => {});
  }
}
