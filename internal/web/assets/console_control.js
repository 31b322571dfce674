// The console's commands: the phase, speakers, the banner, removals and the rehearsal.

import { callServer, readServer, runCommand } from "./console_api.js";
import { bindButton, createElement, getElement, setPill, setText, setVisible } from "./dom.js";
import { formatTime } from "./figures.js";
import { renderLog, setContent, syncChildren } from "./widgets.js";

/**
 * @typedef {{id: number, name: string, region: number, is_on_stage: boolean, is_muted: boolean, is_present: boolean, is_talking: boolean, has_main_video: boolean}} Speaker
 * @typedef {{subject: string, name: string, region: string, site: string, is_speaker: boolean}} Participant
 * @typedef {object} ControlState
 * @property {string} server
 * @property {"waiting" | "live" | "ended"} phase
 * @property {string} banner
 * @property {number} pinned_speaker
 * @property {number} active_speaker
 * @property {Speaker[] | null} speakers
 * @property {string[] | null} disabled_sites
 * @property {string[] | null} removed_subjects
 * @property {import("./widgets.js").LogEntry[] | null} log
 * @property {string} rehearsal
 * @property {number} rehearsal_end
 * @property {boolean} can_rehearse
 */

/** @param {{kind: string, speaker?: number, text?: string}} action */
export function applyAction(action) {
  return runCommand(() => callServer("POST", "actions", action));
}

/**
 * Resolves to whether the user confirmed. Cancel has the focus.
 * @param {{title: string, text: string, label: string, isDangerous?: boolean, asksDuration?: boolean}} question
 * @returns {Promise<boolean>}
 */
export function askConfirmation({ title, text, label, isDangerous, asksDuration }) {
  const dialog = getElement("confirmation", HTMLDialogElement);
  setText("confirmation-title", title);
  setText("confirmation-text", text);
  setText("confirm", label);
  setVisible("duration-field", Boolean(asksDuration));
  getElement("confirm", HTMLButtonElement).className = isDangerous ? "is-danger" : "is-primary";
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", () => resolve(dialog.returnValue === "confirm"), { once: true }));
}

function createPerson() {
  const name = createElement("bdi", "");
  return createElement("div", "person", name, createElement("span", "muted"));
}

/**
 * @param {Element} person
 * @param {string} name
 * @param {(string | false)[]} details
 */
function updatePerson(person, name, details) {
  setContent(person.children[0], { text: name });
  setContent(person.children[1], { text: details.filter(Boolean).join(" · ") });
}

/** The part of the page that shows and changes the meeting's state. */
export class ControlPanel {
  /** @type {ControlState | undefined} */
  state;
  /** @type {Participant[]} */
  #matches = [];
  #searchCount = 0;

  /** @param {import("./console_api.js").Session} session */
  constructor(session) {
    this.session = session;
    this.#bindPhaseButtons();
    this.#bindRehearsalButtons();
    const banner = getElement("banner-text", HTMLInputElement);
    banner.maxLength = session.max_banner_bytes;
    getElement("banner-form", HTMLFormElement).addEventListener("submit", async (event) => {
      event.preventDefault();
      if (await applyAction({ kind: "set_banner", text: banner.value.trim() })) banner.value = "";
    });
    bindButton("clear-banner", () => applyAction({ kind: "set_banner" }));
    getElement("search-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      runCommand(() => this.#searchParticipants(getElement("search-text", HTMLInputElement).value.trim()));
    });
  }

  canModerate() {
    return this.session.role === "producer" && this.state?.rehearsal === "";
  }

  #bindPhaseButtons() {
    bindButton("go-live", async () => {
      const stageCount = this.state?.speakers?.filter((speaker) => speaker.is_on_stage && speaker.is_present).length;
      const stage = stageCount ? `Attendees will see and hear the ${stageCount === 1 ? "speaker" : `${stageCount} speakers`} on stage` : "Nobody is on stage yet. Attendees will leave the waiting slate";
      if (await askConfirmation({ title: "Go live?", text: `${stage}, and the published recording begins.`, label: "Go live" })) await applyAction({ kind: "go_live" });
    });
    bindButton("end-meeting", async () => {
      const question = { title: "End the meeting for everyone?", text: "The programme stops for all attendees. A meeting cannot be resumed.", label: "End meeting", isDangerous: true };
      if (await askConfirmation(question)) await applyAction({ kind: "end_meeting" });
    });
  }

  #bindRehearsalButtons() {
    bindButton("rehearse", async () => {
      const text = "Idle agents receive synthetic media, and show and play nothing. Meeting links do not work until the rehearsal ends. It has its own report, and leaves the meeting's recording and report untouched.";
      if (!(await askConfirmation({ title: "Start a silent rehearsal?", text, label: "Start rehearsal", asksDuration: true }))) return;
      await runCommand(() => callServer("POST", "rehearsal", { duration_seconds: Number(getElement("duration", HTMLSelectElement).value) }));
    });
    bindButton("stop-rehearsal", () => runCommand(() => callServer("DELETE", "rehearsal")));
  }

  /** @param {string} query */
  async #searchParticipants(query) {
    const searchIndex = ++this.#searchCount;
    const matches = await readServer(`participants?${new URLSearchParams({ query })}`);
    if (searchIndex !== this.#searchCount) return;
    setText("search-status", matches.length > 0 ? "" : "No connected participant matches. If this is the exact address in someone's link, you can still remove it.");
    this.#matches = matches.length > 0 ? matches : [{ subject: query, name: "", region: "Not connected", site: "", is_speaker: false }];
    this.#renderParticipants();
  }

  #renderParticipants() {
    const createRow = () => createElement("li", "", createPerson(), createElement("button", ""));
    syncChildren(getElement("participants", HTMLElement), this.#matches, (match) => match.subject, createRow, (row, { subject, name, region, site, is_speaker }) => {
      const isRemoved = this.state?.removed_subjects?.includes(subject) ?? false;
      updatePerson(row.children[0], name || subject, [name !== "" && name !== subject && subject, is_speaker && "Speaker", region, site]);
      const question = { title: `Remove ${name || subject}?`, text: `The links of ${subject} stop working for this meeting, and peers disconnect within seconds. This cannot be undone.`, label: "Remove", isDangerous: true };
      const onClick = async () => (await askConfirmation(question)) && applyAction({ kind: "revoke_subject", text: subject });
      setContent(row.children[1], { text: isRemoved ? "Removed" : "Remove", label: `${isRemoved ? "Removed" : "Remove"} ${name || subject}`, className: "is-small is-danger", onClick });
      row.children[1].toggleAttribute("disabled", isRemoved);
    });
  }

  /**
   * @param {HTMLElement} row
   * @param {Speaker} speaker
   * @param {ControlState} state
   */
  #updateSpeaker(row, speaker, state) {
    const [person, pill, commands] = row.children;
    const name = speaker.name || `Speaker ${speaker.id}`;
    const isPinned = state.pinned_speaker === speaker.id;
    const isActive = state.active_speaker === speaker.id && state.phase === "live";
    const details = [this.session.region_names[speaker.region], speaker.is_talking && "Talking", speaker.is_muted && "Muted", isPinned && "Pinned", !speaker.has_main_video && "No video"];
    updatePerson(person, name, speaker.is_present ? details : ["Not connected"]);
    setContent(pill, speaker.is_on_stage ? { text: isActive ? "Main picture" : "On stage", tone: speaker.is_present ? "good" : "warning" } : { text: "Backstage" });
    commands.toggleAttribute("hidden", !this.canModerate() || state.phase === "ended");
    const buttons = [
      speaker.is_on_stage ? ["Move backstage", "move_backstage"] : ["Bring on stage", "move_on_stage"],
      speaker.is_muted ? ["Unmute", "unmute_speaker"] : ["Mute", "mute_speaker"],
      isPinned ? ["Unpin", "unpin_speaker"] : ["Pin", "pin_speaker"],
    ];
    buttons.forEach(([text, kind], index) => {
      const onClick = () => applyAction({ kind, speaker: kind === "unpin_speaker" ? 0 : speaker.id });
      setContent(commands.children[index], { text, label: `${text}: ${name}`, onClick });
      commands.children[index].toggleAttribute("hidden", index > 0 && !speaker.is_on_stage && kind !== "unpin_speaker");
    });
  }

  /** @param {ControlState} state */
  render(state) {
    this.state = state;
    const [speakers, log, isRehearsal] = [state.speakers ?? [], state.log ?? [], state.rehearsal !== ""];
    if (isRehearsal) setPill("phase", "Rehearsal", "warning");
    else setPill("phase", { waiting: "Not live yet", live: "Live", ended: "Ended" }[state.phase], state.phase === "live" ? "live" : "neutral");
    const notice = { waiting: "Attendees see the waiting slate. Bring speakers on stage, then go live.", live: "", ended: "The meeting has ended. Its report is under Reports." }[state.phase];
    setText("notice", isRehearsal ? `A silent rehearsal runs until ${formatTime(1000 * state.rehearsal_end)}. Idle agents join within its first 75 s.` : notice);
    setVisible("go-live", this.canModerate() && state.phase === "waiting");
    setVisible("end-meeting", this.canModerate() && state.phase === "live");
    setVisible("rehearse", state.can_rehearse);
    setVisible("banner-form", this.canModerate());
    setVisible("search-form", this.canModerate());
    setText("banner", state.banner);
    setVisible("clear-banner", state.banner !== "");
    setVisible("no-speakers", speakers.length === 0);
    setVisible("no-actions", log.length === 0);
    const createRow = () => createElement("li", "", createPerson(), createElement("span", "pill"), createElement("div", "row", ...[0, 1, 2].map(() => createElement("button", ""))));
    syncChildren(getElement("speakers", HTMLElement), speakers, (speaker) => String(speaker.id), createRow, (row, speaker) => this.#updateSpeaker(row, speaker, state));
    this.#renderParticipants();
    renderLog(log, speakers);
  }
}
