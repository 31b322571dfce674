// The console's commands: the phase, speakers, the banner, removals and the rehearsal.

import { callServer, runCommand, showError } from "./console_api.js";
import { bindButton, createElement, getElement, getEnglishLanguageName, setPill, setText, setVisible } from "./dom.js";
import { formatTime } from "./figures.js";
import { renderLog, setContent, syncChildren } from "./widgets.js";

// A command among connected servers completes sooner, and should not flash a warning.
const pendingWarningDelayMs = 1000;
const notConnectedText = "Not connected";
const notFoundText = "Not found";

/**
 * @typedef {{id: string, is_in_effect: boolean, lacking_regions: string[], unapplied_servers: string[]}} Outcome
 * @typedef {{id: number, subject: string, name: string, region: number, is_on_stage: boolean, is_muted: boolean, is_present: boolean, is_talking: boolean, is_microphone_off: boolean, has_screen: boolean, has_audio: boolean, has_main_video: boolean, language?: string, warnings?: string[]}} Speaker
 * @typedef {{subject: string, name: string, region: string, site: string, is_speaker: boolean, devices?: Device[]}} Participant
 * @typedef {{server: string, transport: string, quality: string, suppliers: string[], cause: string}} Device
 * @typedef {object} ControlState
 * @property {string} server
 * @property {string} meeting
 * @property {"waiting" | "live" | "ended"} phase
 * @property {string} banner
 * @property {number} pinned_speaker
 * @property {number} active_speaker
 * @property {Speaker[] | null} speakers
 * @property {string[] | null} disabled_sites
 * @property {string[] | null} removed_subjects
 * @property {import("./widgets.js").LogEntry[] | null} log
 * @property {string[]} seen_ids
 * @property {Outcome[]} pending
 * @property {string} rehearsal
 * @property {number} rehearsal_end
 * @property {boolean} can_rehearse
 * @property {import("./console_rewind.js").RewindState} [rewind] Missing if the deployment has no rewind.
 */

/** @type {string[]} The latest commands that the page has shown or given. A server refuses a command that overrides a later one. */
let seenIDs = [];

/**
 * Returns the speakers without those who were removed or have returned to the audience.
 * @param {ControlState} state
 */
export function listAdmittedSpeakers({ speakers, removed_subjects: removedSubjects }) {
  return speakers?.filter(({ subject }) => !removedSubjects?.includes(subject)) ?? [];
}

/** @param {{kind: string, subject?: string, speaker?: number, text?: string}} action */
export function applyAction(action) {
  const sentIDs = seenIDs;
  return runCommand(async () => {
    const outcome = await (await callServer("POST", "actions", { ...action, seen_ids: sentIDs })).json();
    if (seenIDs === sentIDs) seenIDs = [outcome.id];
  });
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

/**
 * Returns what the pending commands still lack, or "" if there are none.
 * @param {Outcome[]} pending
 */
function describePending(pending) {
  if (pending.length === 0) return "";
  const listNames = (/** @type {(outcome: Outcome) => string[]} */ getNames) => [...new Set(pending.flatMap(getNames))].join(", ");
  const servers = listNames((outcome) => (outcome.is_in_effect ? outcome.unapplied_servers : []));
  const regions = listNames((outcome) => outcome.lacking_regions);
  return [
    pending.length === 1 ? "1 command is pending." : `${pending.length} commands are pending.`,
    servers && `Not confirmed by ${servers}, whose attendees may be unaffected.`,
    regions && `Not yet stored in ${regions}, so a restart there could undo it.`,
    pending.some((outcome) => !outcome.is_in_effect) && "Going on air waits until a region has stored the command.",
  ].filter(Boolean).join(" ");
}

/**
 * Shows the limit in characters like the last one typed, and keeps a longer banner from being posted.
 * @param {HTMLInputElement} input
 * @param {number} maxBytes
 */
function renderBannerLimit(input, maxBytes) {
  const [encoder, text] = [new TextEncoder(), input.value.trim()];
  const { read, written } = encoder.encodeInto(text, new Uint8Array(maxBytes));
  const excessCount = [...text.slice(read)].length;
  const count = excessCount || Math.floor((maxBytes - written) / encoder.encode([...text].at(-1)).length);
  const description = `${count} ${count === 1 ? "character" : "characters"} ${excessCount > 0 ? "too many" : "left"}`;
  input.setCustomValidity(excessCount > 0 ? description : "");
  setText("banner-limit", text && description);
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

/** @param {Device} device */
function describeDevice({ transport, quality, suppliers, cause }) {
  return `Gets ${quality}, over ${transport}, from ${suppliers.join(", ") || "nobody"}. Likely cause: ${cause}`;
}

/** The part of the page that shows and changes the meeting's state. */
export class ControlPanel {
  /** @type {ControlState | undefined} */
  state;
  /** @type {Participant[]} */
  #matches = [];
  #searchCount = 0;
  #pendingTimer = 0;
  /** @type {Map<string, string>} The normal form of each typed subject that a server has blocked. */
  #normalSubjects = new Map();

  /** @param {import("./console_api.js").Session} session */
  constructor(session) {
    this.session = session;
    this.#bindPhaseButtons();
    this.#bindRehearsalButtons();
    const banner = getElement("banner-text", HTMLInputElement);
    banner.addEventListener("input", () => renderBannerLimit(banner, session.max_banner_bytes));
    getElement("banner-form", HTMLFormElement).addEventListener("submit", async (event) => {
      event.preventDefault();
      const text = banner.value.trim();
      // An empty text would remove the current banner.
      if (text && (await applyAction({ kind: "set_banner", text }))) banner.value = "";
      renderBannerLimit(banner, session.max_banner_bytes);
    });
    this.#bindCapForm();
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
      const stageCount = this.state?.speakers?.filter((speaker) => speaker.is_on_stage && speaker.is_present && !speaker.language).length;
      const stage = stageCount ? `Attendees will see and hear the ${stageCount === 1 ? "speaker" : `${stageCount} speakers`} on stage` : "Nobody is on stage yet. Attendees will leave the waiting slate";
      const getStageIDs = () => this.state?.speakers?.filter((speaker) => speaker.is_on_stage).map((speaker) => speaker.id) ?? [];
      const confirmedIDs = getStageIDs();
      if (!(await askConfirmation({ title: "Go live?", text: `${stage}, and the published recording begins.`, label: "Go live" }))) return;
      if (getStageIDs().every((id) => confirmedIDs.includes(id))) await applyAction({ kind: "go_live" });
      else showError("Nothing was sent, since another speaker has come on stage.");
    });
    bindButton("end-meeting", async () => {
      const question = { title: "End the meeting for everyone?", text: "The programme stops for all attendees. A meeting cannot be resumed.", label: "End meeting", isDangerous: true };
      if (await askConfirmation(question)) await applyAction({ kind: "end_meeting" });
    });
  }

  #bindCapForm() {
    const percent = getElement("cap-percent", HTMLInputElement);
    percent.min = String(Math.ceil(100 * this.session.cap_share));
    getElement("cap-form", HTMLFormElement).addEventListener("submit", async (event) => {
      event.preventDefault();
      const text = "Servers may then send the added share of the programme to every attendee, for the rest of this meeting. At 50% they can give everybody audio and a small picture, and at 200% everything, which their links and the offices' links must carry.";
      const question = { title: `Raise the egress cap to ${percent.valueAsNumber}%?`, text, label: "Raise cap", isDangerous: true };
      if (await askConfirmation(question)) await applyAction({ kind: "set_egress_cap", text: `${percent.valueAsNumber}%` });
    });
    bindButton("restore-cap", () => applyAction({ kind: "set_egress_cap" }));
  }

  #bindRehearsalButtons() {
    bindButton("rehearse", async () => {
      const text = "Idle agents and open rehearsal links receive synthetic media, and show and play nothing. Meeting links do not work until the rehearsal ends. It has its own report, and leaves the meeting's recording and report untouched.";
      if (!(await askConfirmation({ title: "Start a silent rehearsal?", text, label: "Start rehearsal", asksDuration: true }))) return;
      await runCommand(() => callServer("POST", "rehearsal", { duration_seconds: Number(getElement("duration", HTMLSelectElement).value) }));
    });
    bindButton("stop-rehearsal", () => runCommand(() => callServer("DELETE", "rehearsal")));
  }

  /** @param {string} query */
  async #searchParticipants(query) {
    const searchIndex = ++this.#searchCount;
    const response = await callServer("GET", `participants?${new URLSearchParams({ query })}`);
    const matches = await response.json();
    if (searchIndex !== this.#searchCount) return;
    const unansweredCount = Number(response.headers.get("Unanswered-Servers"));
    // Only an address, or a subject of one word, can be told from a name.
    const canBlock = query.includes("@") || !/\s/.test(query);
    const blockAdvice = canBlock ? "If this is the exact address in someone's link, you can block it." : "A name cannot be blocked. Search for the person's address, which Reports lists if they have attended.";
    setText("search-status", [
      matches.length > 0 && `These are the states of ${formatTime(Date.now())}. Search again to update them.`,
      matches.length === 0 && `No connected participant matches. ${blockAdvice}`,
      response.headers.get("Has-More-Matches") === "true" && `These are the first ${matches.length} matches. Type more to find the others.`,
      unansweredCount > 0 && `${unansweredCount} of the servers did not answer, so their participants are missing.`,
    ].filter(Boolean).join(" "));
    this.#matches = matches.length > 0 || !canBlock ? matches : [{ subject: query, name: "", region: unansweredCount > 0 ? notFoundText : notConnectedText, site: "", is_speaker: false }];
    this.#renderParticipants();
  }

  /**
   * @param {string} subject
   * @param {boolean} wasConnected
   */
  async #revokeSubject(subject, wasConnected) {
    const outcome = await (await callServer("POST", "actions", { kind: "revoke_subject", text: subject, was_connected: wasConnected })).json();
    this.#normalSubjects.set(subject, outcome.text);
    this.#renderParticipants();
  }

  #renderParticipants() {
    const createRow = () => createElement("li", "", createPerson(), createElement("button", ""));
    syncChildren(getElement("participants", HTMLElement), this.#matches, (match) => match.subject, createRow, (row, { subject, name, region, site, is_speaker, devices = [] }) => {
      const isRemoved = this.state?.removed_subjects?.includes(this.#normalSubjects.get(subject) ?? subject) ?? false;
      const isConnected = region !== notConnectedText && region !== notFoundText;
      const [verb, result] = isConnected ? ["Remove", "Removed"] : ["Block", "Blocked"];
      const nameWarning = !isConnected && !subject.includes("@") && "This is no email address. A person with this name is not blocked by it, and can join again.";
      updatePerson(row.children[0], name || subject, [name !== "" && name !== subject && subject, is_speaker && "Speaker", region, site, nameWarning, ...(isRemoved ? [] : devices.map(describeDevice))]);
      const effect = isConnected
        ? `The links of ${subject} stop working for this meeting, and peers disconnect within seconds.`
        : `Nobody is connected as ${subject}${region === notFoundText ? " on the servers that answered" : ""}. ${nameWarning || "A link with exactly this address will be refused for this meeting."}`;
      const question = { title: `${verb} ${name || subject}?`, text: `${effect} This cannot be undone.`, label: verb, isDangerous: true };
      const onClick = async () => (await askConfirmation(question)) && runCommand(() => this.#revokeSubject(subject, isConnected));
      const text = isRemoved ? result : verb;
      setContent(row.children[1], { text, label: `${text} ${name || subject}`, className: "is-small is-danger", onClick });
      row.children[1].toggleAttribute("disabled", isRemoved);
      row.children[1].toggleAttribute("hidden", this.session.role !== "producer");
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
    const details = [this.session.region_names[speaker.region], speaker.is_talking && "Talking", speaker.is_muted && "Muted", speaker.is_microphone_off && "Microphone off", speaker.has_screen && "Sharing a screen", isPinned && "Pinned", !speaker.has_main_video && (speaker.has_audio ? !speaker.language && "No video" : "Not joined")];
    details.push(...(speaker.warnings ?? []).map((warning) => `⚠ ${warning}`));
    updatePerson(person, name, [speaker.language ? `Interprets into ${getEnglishLanguageName(speaker.language)}` : false, ...(speaker.is_present ? details : ["Not connected"])]);
    setContent(pill, speaker.is_on_stage ? { text: isActive ? "Main picture" : "On stage", tone: speaker.is_present ? "good" : "warning" } : { text: "Backstage" });
    commands.toggleAttribute("hidden", !this.canModerate() || state.phase === "ended");
    const buttons = [
      speaker.is_on_stage ? ["Move backstage", "move_backstage"] : ["Bring on stage", "move_on_stage"],
      speaker.is_muted ? ["Unmute", "unmute_speaker"] : ["Mute", "mute_speaker"],
      isPinned ? ["Unpin", "unpin_speaker"] : ["Pin", "pin_speaker"],
    ];
    buttons.forEach(([text, kind], index) => {
      const onClick = () => applyAction({ kind, subject: speaker.subject, speaker: speaker.id });
      setContent(commands.children[index], { text, label: `${text}: ${name}`, onClick });
      commands.children[index].toggleAttribute("hidden", (index > 0 && !speaker.is_on_stage && kind !== "unpin_speaker") || (kind === "pin_speaker" && Boolean(speaker.language)));
    });
  }

  /** @param {Outcome[]} pending */
  #renderPending(pending) {
    if (pending.length === 0 || !getElement("pending", HTMLElement).hidden) {
      clearTimeout(this.#pendingTimer);
      this.#pendingTimer = 0;
      setText("pending", describePending(pending));
    } else if (this.#pendingTimer === 0) {
      this.#pendingTimer = setTimeout(() => setText("pending", describePending(this.state?.pending ?? [])), pendingWarningDelayMs);
    }
  }

  /** @param {ControlState} state */
  render(state) {
    this.state = state;
    seenIDs = state.seen_ids;
    const [speakers, log, isRehearsal] = [listAdmittedSpeakers(state), state.log ?? [], state.rehearsal !== ""];
    if (isRehearsal) setPill("phase", "Rehearsal", "warning");
    else setPill("phase", { waiting: "Not live yet", live: "Live", ended: "Ended" }[state.phase], state.phase === "live" ? "live" : "neutral");
    const source = this.session.rebroadcast_source;
    const waiting = `Attendees see the waiting slate. ${source ? `This rebroadcast of ${source} goes live by itself at its start.` : "Bring speakers on stage, then go live."}`;
    const notice = { waiting, live: source && `This rebroadcast plays the replay of ${source}, and then ends by itself.`, ended: "The meeting has ended. Its report is under Reports." }[state.phase];
    setText("notice", isRehearsal ? `A silent rehearsal runs until ${formatTime(1000 * state.rehearsal_end)}. Idle agents and open rehearsal links join within its first 75 s.` : notice);
    setVisible("go-live", this.canModerate() && state.phase === "waiting");
    setVisible("end-meeting", this.canModerate() && state.phase === "live");
    setVisible("rehearse", state.can_rehearse);
    setVisible("banner-form", this.canModerate() && state.phase !== "ended");
    setVisible("cap-form", this.session.role === "operator" && !isRehearsal && state.phase !== "ended");
    setVisible("search-form", this.canModerate() || this.session.role === "operator");
    setText("banner", state.banner);
    setVisible("clear-banner", state.banner !== "");
    setVisible("no-speakers", speakers.length === 0);
    setVisible("no-actions", log.length === 0);
    const createRow = () => createElement("li", "", createPerson(), createElement("span", "pill"), createElement("div", "row", ...[0, 1, 2].map(() => createElement("button", ""))));
    syncChildren(getElement("speakers", HTMLElement), speakers, (speaker) => String(speaker.id), createRow, (row, speaker) => this.#updateSpeaker(row, speaker, state));
    this.#renderParticipants();
    this.#renderPending(state.pending);
    renderLog(log, state.speakers ?? [], state.pending);
  }
}
