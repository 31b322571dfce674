// The console's panels for questions, invited attendees and polls.

import { formatError, isPermanentError, retry } from "./api.js";
import { callServer, pollServer, runCommand } from "./console_api.js";
import { renderCaptionSources } from "./console_captions.js";
import { askConfirmation } from "./console_control.js";
import { QuestionSearch, questionStateNames } from "./console_question_search.js";
import { createElement, getElement, setText, setVisible } from "./dom.js";
import { Outbox } from "./outbox.js";
import { createUserText, formatVoteCount, renderPollResults } from "./poll_results.js";
import { tabStorage } from "./storage.js";
import { createRandomID } from "./submitter.js";
import { setContent, syncChildren } from "./widgets.js";

const pollIntervalMs = 1000;
const guestStateNames = { invited: "Invited, no reply yet", declined: "Declined", accepted: "Accepted, but not connected as a speaker" };
const pollStateNames = { draft: "Draft", open: "Open", closed: "Closed", shared: "Results shown", hidden: "Hidden" };
/** @type {Record<string, Record<string, string>>} For each state, the labels of the commands by the state that they set. */
const questionCommands = {
  pending: { published: "Publish", dismissed: "Dismiss" },
  published: { answered: "Mark answered", dismissed: "Dismiss" },
  answered: { published: "Publish" },
  dismissed: { published: "Publish" },
};
/** @type {typeof questionCommands} */
const pollCommands = {
  draft: { open: "Open voting", hidden: "Discard" },
  open: { closed: "Close voting" },
  closed: { shared: "Show results", hidden: "Hide" },
  shared: { hidden: "Hide" },
  hidden: {},
};

/**
 * @typedef {{id: string, text: string, name?: string, state: keyof typeof questionStateNames, vote_count: number, revision: number, is_sent?: boolean, speaker_revision: number}} Question
 * @typedef {object} Overview An `eventtext.Overview`.
 * @property {boolean} accepts_questions
 * @property {import("./console_captions.js").CaptionSource[]} [caption_sources]
 * @property {Record<string, number>} question_counts
 * @property {Question[]} questions
 * @property {Question[]} [sent_questions]
 * @property {number} match_count
 * @property {number} offset
 * @property {string} [next_cursor]
 * @property {{id: string, text: string, options: string[], counts: number[], state: keyof typeof pollStateNames, pending_servers?: string[]}[]} polls
 * @property {{id: string, question_id: string, question: Question, speaker: number, state: keyof typeof guestStateNames}[]} guests
 * @typedef {{label: string, method: string, path: string, body: object, confirmation?: Parameters<typeof askConfirmation>[0]}} Command
 * @typedef {{id: string, text: string, detail: string, commands: Command[], options?: string[], counts?: number[]}} Row
 */

/**
 * @param {string} path
 * @param {string} id
 * @param {Record<string, string>} labels
 * @param {number} [revision]
 * @returns {Command[]}
 */
function listStateCommands(path, id, labels, revision) {
  return Object.entries(labels).map(([state, label]) => ({ label, method: "PATCH", path, body: { id, state, revision } }));
}

/**
 * @param {Question} question
 * @returns {Command}
 */
function getSendingCommand({ id, is_sent: isSent, speaker_revision: revision }) {
  return { label: isSent ? "Withdraw from speakers" : "Send to speakers", method: "PATCH", path: "speaker-questions", body: { id, is_sent: !isSent, speaker_revision: revision } };
}

/**
 * @param {Overview["guests"][number]} guest
 * @param {import("./console_control.js").Speaker[]} speakers
 */
function describeGuest(guest, speakers) {
  const speaker = speakers.find(({ id }) => id === guest.speaker);
  if (guest.state !== "accepted" || !speaker?.is_present) return guestStateNames[guest.state];
  return speaker.is_on_stage ? "On stage" : "Accepted. Bring them on stage under Speakers.";
}

/** @param {Overview["polls"][number]} poll */
function listPollCommands({ id, state }) {
  const confirmation = { title: "Hide the poll without its results?", text: "Attendees have not seen the results, and a hidden poll cannot be shown again.", label: "Hide", isDangerous: true };
  const commands = listStateCommands("polls", id, pollCommands[state]);
  return commands.map((command) => (state === "closed" && command.label === pollCommands.closed.hidden ? { ...command, confirmation } : command));
}

/**
 * Saves the form's poll as a draft, once, however often the page is reloaded meanwhile.
 * @param {string} meeting
 * @param {() => void} handleSaved
 */
function bindPollForm(meeting, handleSaved) {
  const [form, text, options] = [getElement("poll-form", HTMLFormElement), getElement("poll-text", HTMLInputElement), getElement("poll-options", HTMLTextAreaElement)];
  const outbox = new Outbox({
    storage: tabStorage, storageKey: `polls_${meeting}`,
    submitBody: (getBody, handleFailure) => retry(() => callServer("POST", "polls", getBody()), handleFailure),
    handleConfirmation: () => {
      form.reset();
      handleSaved();
    },
  });
  const renderForm = () => {
    const [request] = outbox.listRequests();
    text.readOnly = options.readOnly = request?.outcome === "sending";
    const outcomeTexts = { sending: "Saving the poll.", refused: "The poll was not saved.", unknown: "The poll was not confirmed, but it may still appear." };
    setText("poll-status", request ? `${outcomeTexts[request.outcome]} ${request.reason}` : "");
  };
  outbox.addEventListener("change", renderForm);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const nonce = outbox.listRequests()[0]?.key ?? createRandomID();
    if (!text.readOnly) outbox.sendRequest(nonce, { text: text.value, options: options.value.split("\n"), nonce });
  });
  for (const { body } of outbox.listRequests()) [text.value, options.value, getElement("new-poll", HTMLDetailsElement).open] = [body.text, body.options.join("\n"), true];
  outbox.resumeRequests();
  renderForm();
}

export class ModerationPanel {
  /** @type {import("./console_control.js").Speaker[]} */
  speakers = [];
  #search;
  #isProducer;
  #isActive = false;
  #requestCount = 0;
  #isLoading = false;

  /** @param {import("./console_api.js").Session} session */
  constructor({ meeting, role }) {
    this.#isProducer = role === "producer";
    this.#search = new QuestionSearch(meeting, () => this.#loadOverview());
    setInterval(() => this.#isLoading || this.#loadOverview(), pollIntervalMs);
    bindPollForm(meeting, () => this.#loadOverview());
  }

  /** @param {boolean} isActive */
  setActive(isActive) {
    if (isActive === this.#isActive) return;
    this.#isActive = isActive;
    // The empty panels take their space at once, so that nothing below them moves later.
    this.#renderOverview({ accepts_questions: false, question_counts: {}, questions: [], match_count: 0, offset: 0, polls: [], guests: [] });
    setVisible("moderation", isActive);
    this.#loadOverview();
  }

  /** @param {Omit<Command, "label">} command */
  async #sendCommand({ method, path, body, confirmation }) {
    if (confirmation && !(await askConfirmation(confirmation))) return;
    await runCommand(() => callServer(method, path, body));
    this.#loadOverview();
  }

  async #loadOverview() {
    if (!this.#isActive) return;
    const requestNumber = ++this.#requestCount;
    this.#isLoading = true;
    const result = await pollServer(`audience?${this.#search.getParameters()}`).catch((error) => error);
    if (requestNumber !== this.#requestCount) return;
    this.#isLoading = false;
    // The console's streams report a failed server and a refused link.
    if (!(result instanceof Error)) this.#renderOverview(result);
    else if (isPermanentError(result) && result.status === 400) setText("questions-note", formatError(result));
  }

  /** @param {Overview} overview */
  #renderOverview(overview) {
    const { accepts_questions: acceptsQuestions, questions, sent_questions: sentQuestions = [], polls, guests, caption_sources: captionSources = [] } = overview;
    if (this.#isProducer) renderCaptionSources(captionSources, this.speakers);
    const onClick = () => this.#sendCommand({ method: "POST", path: "audience", body: { accepts_questions: !acceptsQuestions } });
    setContent(getElement("toggle-questions", HTMLElement), { text: acceptsQuestions ? "Stop taking questions" : "Take questions", onClick });
    this.#search.renderPage(overview, acceptsQuestions ? "No questions here." : "Attendees cannot ask questions now.");
    this.#renderRows("guests", guests.map((guest) => ({
      id: guest.id, text: guest.question.name ?? "Erased attendee", detail: describeGuest(guest, this.speakers),
      commands: listStateCommands("invitations", guest.id, { ended: guest.state === "accepted" ? "Return to the audience" : "End invitation" }),
    })));
    const listsAllStates = !this.#search.getParameters().get("state");
    this.#renderRows("questions", questions.map((question) => {
      const { id, text, name, state, revision, vote_count: voteCount } = question;
      const commands = listStateCommands("questions", id, questionCommands[state], revision);
      if (state === "pending" || state === "published") commands.push(getSendingCommand(question));
      if (this.#isProducer && name && state !== "dismissed" && !guests.some((guest) => guest.question_id === id)) {
        commands.push({ label: "Invite on air", method: "POST", path: "invitations", body: { question_id: id } });
      }
      const details = [name ?? "Anonymous", state !== "pending" && formatVoteCount(voteCount), listsAllStates && questionStateNames[state]];
      return { id, text, detail: details.filter(Boolean).join(" · "), commands };
    }));
    setVisible("sent-card", sentQuestions.length > 0);
    this.#renderRows("sent-questions", sentQuestions.map((question) => ({
      ...question, detail: question.name ?? "Anonymous",
      commands: [...listStateCommands("questions", question.id, { answered: "Mark answered" }, question.revision), { ...getSendingCommand(question), label: "Withdraw" }],
    })));
    const listedPolls = polls.filter((poll) => poll.state !== "hidden" || poll.counts.some(Boolean));
    this.#renderRows("polls", listedPolls.map((poll) => ({
      ...poll, detail: pollStateNames[poll.state] + (poll.pending_servers ? ` · Not final: waiting for ${poll.pending_servers.join(", ")}` : ""),
      commands: listPollCommands(poll),
    })));
  }

  /**
   * @param {string} listID
   * @param {Row[]} rows
   */
  #renderRows(listID, rows) {
    const createRow = (/** @type {Row} */ { options }) => {
      const results = Object.assign(createElement("div", "poll-options"), { hidden: !options });
      return createElement("li", "", createUserText("p"), results, createElement("p", "muted"), createElement("div", "row"));
    };
    syncChildren(getElement(listID, HTMLElement), rows, ({ id }) => id, createRow, (item, { text, detail, commands, options, counts }) => {
      const [title, results, note, buttons] = item.children;
      setContent(title, { text });
      setContent(note, { text: options ? `${detail} · ${formatVoteCount(renderPollResults(results, options, counts))}` : detail });
      // A button stays when its command changes, and so keeps the keyboard's focus.
      syncChildren(buttons, [...commands.keys()], String, () => createElement("button", ""), (button, index) => {
        setContent(button, { text: commands[index].label, label: `${commands[index].label}: ${text}`, onClick: () => this.#sendCommand(commands[index]) });
      });
    });
  }
}
