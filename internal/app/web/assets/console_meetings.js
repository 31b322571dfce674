// The operator's list of meetings, and the commands that create, schedule, start, end and delete them.

import { RequestError } from "./api.js";
import { callServer, runCommand } from "./console_api.js";
import { askConfirmation } from "./console_control.js";
import { bindButton, createElement, getElement, setText, setVisible } from "./dom.js";
import { setContent, syncChildren } from "./widgets.js";

const dayMs = 86_400_000;
export const timeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
export const stateContents = /** @type {const} */ ({
  planned: { text: "Planned" },
  waiting: { text: "Open", tone: "good" },
  live: { text: "Live", tone: "good" },
  ended: { text: "Ended" },
  deleted: { text: "Deleted" },
});

/**
 * @typedef {{name: string, title: string, state: keyof stateContents, is_current: boolean, revision: string, start_time?: string, end_time?: string,
 *     source?: string, regions?: string[]}} Meeting
 * @typedef {{meetings: Meeting[], retention_days: number}} MeetingList
 */

/** @param {Meeting} rebroadcast */
export const describeRegions = ({ regions }) => regions?.join(", ") ?? "All regions";

/** @param {string} id */
const getInput = (id) => getElement(id, HTMLInputElement);

/** @param {string} name */
const getPath = (name) => `meetings/${encodeURIComponent(name)}`;

/**
 * Returns time as the value of a datetime-local input.
 * @param {Date} time
 */
function formatInputTime(time) {
  return new Date(time.getTime() - 60_000 * time.getTimezoneOffset()).toISOString().slice(0, "2030-01-01T00:00".length);
}

/** @param {Meeting} meeting */
async function startMeeting({ name, title, source }) {
  const text = `Its links start to work, and those of the current meeting stop. Attendees wait until ${source ? "its start" : "a producer goes live"}.`;
  if (!(await askConfirmation({ title: `Start ${title}?`, text, label: "Start meeting" }))) return;
  await runCommand(async () => {
    // A region can stop answering while the dialog is open, so an unforced request follows each confirmation.
    /** @type {RequestError | undefined} */
    let confirmed;
    for (;;) {
      try {
        return await callServer("POST", `${getPath(name)}/start`, {});
      } catch (error) {
        if (!(error instanceof RequestError) || !error.problem.can_force) throw error;
        if (confirmed && (confirmed.problem.can_end_live_meeting || !error.problem.can_end_live_meeting)) return callServer("POST", `${getPath(name)}/start`, { force: true });
        if (!(await askConfirmation({ title: `Start ${title} anyway?`, text: `The ${error.message}.`, label: "Force the start", isDangerous: true }))) return undefined;
        confirmed = error;
      }
    }
  });
}

/** @param {Meeting} meeting */
async function endMeeting({ name, title, revision }) {
  const text = "The programme stops for all attendees. A meeting cannot be resumed.";
  if (await askConfirmation({ title: `End ${title}?`, text, label: "End meeting", isDangerous: true })) await runCommand(() => callServer("POST", `${getPath(name)}/end?${new URLSearchParams({ revision })}`));
}

/** @param {Meeting} meeting */
async function deleteMeeting({ name, title, revision }) {
  const text = "Its links stop working, and its recording and attendance report are deleted from all servers, with those of its rebroadcasts. This cannot be undone.";
  if (await askConfirmation({ title: `Delete ${title}?`, text, label: "Delete meeting", isDangerous: true })) await runCommand(() => callServer("DELETE", `${getPath(name)}?${new URLSearchParams({ revision })}`));
}

/** The card that only operators see. */
export class MeetingsPanel {
  /** @type {MeetingList | undefined} */
  #list;
  /** @type {Meeting | undefined} The meeting that the form changes. Without one, the form creates a meeting. */
  #edited;

  constructor() {
    bindButton("new-meeting", () => this.#openForm());
    bindButton("close-meeting-form", () => getElement("meeting-dialog", HTMLDialogElement).close());
    getElement("meeting-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      this.#saveMeeting();
    });
    getElement("retention-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      this.#setRetention(getInput("retention-days").valueAsNumber || 0);
    });
  }

  /** @param {Meeting} [meeting] */
  #openForm(meeting) {
    this.#edited = meeting;
    setText("meeting-form-title", meeting ? `Change ${meeting.title}` : "New meeting");
    setText("meeting-error", "");
    Object.assign(getInput("meeting-name"), { value: meeting?.name ?? "", disabled: Boolean(meeting) });
    getInput("meeting-title").value = meeting?.title ?? "";
    getInput("meeting-start").value = meeting?.start_time ? formatInputTime(new Date(meeting.start_time)) : "";
    getElement("meeting-dialog", HTMLDialogElement).showModal();
  }

  async #saveMeeting() {
    const [start, earlierStart] = [getInput("meeting-start").value, this.#edited?.start_time];
    const isUnchanged = earlierStart && start === formatInputTime(new Date(earlierStart));
    // Go's zero time removes the start.
    const startTime = isUnchanged ? undefined : new Date(start || "0001-01-01T00:00Z");
    const path = getPath(getInput("meeting-name").value.trim());
    const save = () => callServer(this.#edited ? "PATCH" : "POST", path, { title: getInput("meeting-title").value, start_time: startTime });
    if (await runCommand(save, "meeting-error")) getElement("meeting-dialog", HTMLDialogElement).close();
  }

  /** @param {number} dayCount 0 keeps everything. */
  async #setRetention(dayCount) {
    const isExpired = (/** @type {Meeting} */ meeting) => meeting.state !== "deleted" && Date.now() - Date.parse(meeting.end_time ?? "") >= dayCount * dayMs;
    const titles = this.#list?.meetings.filter(isExpired).map((meeting) => meeting.title).join(", ");
    const text = `The servers then delete older recordings and reports by themselves. ${titles ? `They delete these now: ${titles}.` : "No meeting is that old yet."}`;
    const question = { title: `Delete meetings ${dayCount} ${dayCount === 1 ? "day" : "days"} after their end?`, text, label: "Set retention", isDangerous: true };
    if (dayCount === 0 || (await askConfirmation(question))) await runCommand(() => callServer("POST", "retention", { days: dayCount }));
  }

  /**
   * @param {HTMLElement} row
   * @param {Meeting} meeting
   */
  #updateRow(row, meeting) {
    const [description, pill, commands] = row.children;
    const isOver = meeting.state === "ended" || meeting.state === "deleted";
    const time = isOver ? meeting.end_time : meeting.start_time;
    const details = [meeting.name, meeting.source && `Rebroadcast of ${meeting.source} · ${describeRegions(meeting)}`, time && `${isOver ? "Ended" : "Starts"} ${timeFormat.format(new Date(time))}`];
    setContent(description.children[0], { text: meeting.title });
    setContent(description.children[1], { text: details.filter(Boolean).join(" · ") });
    setContent(pill, stateContents[meeting.state]);
    const buttons = [
      { text: "Start", isOffered: meeting.state === "planned", onClick: () => startMeeting(meeting) },
      { text: "Change", isOffered: !isOver, onClick: () => this.#openForm(meeting) },
      { text: "End", isOffered: meeting.is_current && !isOver, onClick: () => endMeeting(meeting) },
      { text: "Delete", isOffered: meeting.state === "planned" || meeting.state === "ended", onClick: () => deleteMeeting(meeting) },
    ];
    buttons.forEach(({ text, isOffered, onClick }, index) => {
      setContent(commands.children[index], { text, label: `${text} ${meeting.title}`, onClick });
      commands.children[index].toggleAttribute("hidden", !isOffered);
    });
  }

  /** @param {MeetingList} list */
  render(list) {
    if (list.retention_days !== this.#list?.retention_days) getInput("retention-days").value = String(list.retention_days || "");
    this.#list = list;
    setVisible("meetings-card", true);
    const createRow = () => createElement("li", "",
      createElement("div", "person", createElement("bdi", ""), createElement("span", "muted")),
      createElement("span", "pill"),
      createElement("div", "row", ...[0, 1, 2, 3].map(() => createElement("button", ""))));
    syncChildren(getElement("meetings", HTMLElement), list.meetings, (meeting) => meeting.name, createRow, (row, meeting) => this.#updateRow(row, meeting));
  }
}
