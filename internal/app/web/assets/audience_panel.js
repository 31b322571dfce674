// The attendee's panel of polls and published questions.

import { formatError } from "./api.js";
import { loadSubmissions, takeVoteOrder, updateSubmissions } from "./audience_memory.js";
import { bindButton, createElement, getElement, ignoreRepeatedClicks, setText, setVisible } from "./dom.js";
import { bindInvitation } from "./invitation.js";
import { liveText } from "./live_text.js";
import { createUserText, formatVoteCount, renderPollResults } from "./poll_results.js";
import { bindQuestionForm } from "./question_form.js";
import { setContent, syncChildren } from "./widgets.js";

/** @typedef {import("./live_text.js").Content} Content */

/**
 * Returns the entries whose content has arrived, with that content.
 * @template {{id: string}} Entry
 * @param {Entry[]} entries
 */
function addContents(entries) {
  return entries.flatMap((entry) => {
    const content = /** @type {Content | undefined} */ (liveText.getValue(entry.id));
    return content ? [{ ...entry, ...content }] : [];
  });
}

export class AudiencePanel {
  #submitter;
  #participantName;
  #isExpanded = false;
  /** @type {Set<string>} The states of polls that have opened the panel. */
  #announcedKeys = new Set();
  /** @type {Map<string, number>} The latest choice of each vote that no server has confirmed yet. */
  #unconfirmedChoices = new Map();
  /** @type {Map<string, string>} */
  #voteErrors = new Map();

  /**
   * @param {import("./submitter.js").Submitter} submitter
   * @param {string} participantName
   */
  constructor(submitter, participantName) {
    this.#submitter = submitter;
    this.#participantName = participantName;
  }

  bindControls() {
    bindQuestionForm(this.#submitter, this.#participantName);
    bindInvitation(this.#submitter);
    ignoreRepeatedClicks((button) => !button.closest("#questions")); // The second click would withdraw the vote.
    liveText.addEventListener("change", () => this.#renderPanel());
    addEventListener("storage", () => this.#renderPanel()); // Another tab has voted.
    bindButton("toggle-audience", () => {
      this.#isExpanded = !this.#isExpanded;
      this.#renderPanel();
      getElement(this.#isExpanded ? "audience" : "toggle-audience", HTMLElement).focus();
    }, "q");
    bindButton("close-audience", () => getElement("toggle-audience", HTMLElement).click());
  }

  /**
   * Sends one vote on id at a time, so that the last choice is the one that counts.
   * @param {string} id
   * @param {number} choice
   */
  async #sendVote(id, choice) {
    const isSending = this.#unconfirmedChoices.has(id);
    this.#unconfirmedChoices.set(id, choice);
    this.#voteErrors.delete(id);
    this.#renderPanel();
    if (isSending) return;
    const showFailure = (/** @type {unknown} */ error) => {
      this.#voteErrors.set(id, `Still sending your vote. ${formatError(error)}`);
      this.#renderPanel();
    };
    try {
      let [sentChoice, seenRevision] = [choice, 0];
      const getBody = () => ({ id, choice: (sentChoice = this.#unconfirmedChoices.get(id) ?? choice), ...takeVoteOrder(seenRevision) });
      do {
        // A refusal with a revision means that another device of this person has voted.
        seenRevision = await this.#submitter.submitBody("/api/audience/votes", getBody, showFailure).then(() => 0, (error) => {
          return error.problem?.revision > seenRevision ? error.problem.revision : Promise.reject(error);
        });
        if (!seenRevision) updateSubmissions(({ choices }) => (choices[id] = sentChoice));
      } while (seenRevision || sentChoice !== this.#unconfirmedChoices.get(id));
      this.#voteErrors.delete(id);
    } catch (error) {
      this.#voteErrors.set(id, `Your vote was not confirmed. ${formatError(error)}`);
    }
    this.#unconfirmedChoices.delete(id);
    this.#renderPanel();
  }

  #renderPanel() {
    const index = /** @type {import("./live_text.js").Index} */ (liveText.getValue("index") ?? {});
    const polls = addContents(index.polls ?? []).reverse();
    const questions = addContents((index.question_ids ?? []).map((id, position) => ({ id, voteCount: index.vote_counts?.[position] ?? 0 })));
    for (const { id, state, text } of polls) {
      if (state === "closed" || this.#announcedKeys.has(id + state)) continue;
      this.#announcedKeys.add(id + state);
      this.#isExpanded = true;
      setText("audience-announcement", `${state === "open" ? "New poll" : "Poll results"}: ${text}`);
    }
    const hasContent = Boolean(index.accepts_questions) || polls.length + questions.length > 0;
    Object.assign(getElement("toggle-audience", HTMLElement), { hidden: !hasContent, ariaExpanded: String(this.#isExpanded) });
    setVisible("audience", hasContent && this.#isExpanded);
    setVisible("question-form", Boolean(index.accepts_questions));
    setVisible("published", questions.length > 0);
    const { choices } = loadSubmissions();
    const createPoll = () => createElement("section", "card", createUserText("h2"), createElement("div", "poll-options"), Object.assign(createElement("p", "muted"), { role: "status" }));
    syncChildren(getElement("polls", HTMLElement), polls, ({ id }) => id, createPoll, (card, poll) => this.#renderPoll(card, poll, choices[poll.id]));
    const createQuestion = () => createElement("li", "", createUserText("p"), createElement("div", "row", createElement("span", "muted"), createElement("button", "")));
    syncChildren(getElement("questions", HTMLElement), questions, ({ id }) => id, createQuestion, (item, question) => this.#renderQuestion(item, question, choices[question.id]));
  }

  /**
   * @param {HTMLElement} card
   * @param {import("./live_text.js").PollEntry & Content} poll
   * @param {number | undefined} confirmedChoice
   */
  #renderPoll(card, { id, state, text, options = [], counts, is_provisional: isProvisional }, confirmedChoice) {
    const [heading, container, status] = card.children;
    setContent(heading, { text });
    // The page cannot know of a later vote from another device.
    const receipt = confirmedChoice === undefined ? "" : `Your vote for “${options[confirmedChoice]}” is counted, unless you changed it on another device.`;
    let note = receipt ? `${receipt} You can still change it.` : "Choose one. Producers see only the totals.";
    if (state === "open") {
      syncChildren(container, [...options.keys()], String, () => Object.assign(createElement("button", ""), { dir: "auto" }), (button, choice) => {
        const isPressed = choice === (this.#unconfirmedChoices.get(id) ?? confirmedChoice);
        setContent(button, { text: options[choice], className: "", isPressed, onClick: () => this.#sendVote(id, choice) });
      });
    } else {
      const voteCount = renderPollResults(container, options, counts);
      note = `${counts ? formatVoteCount(voteCount) : "Voting has closed"}${isProvisional ? " so far; the result is not final" : ""}. ${receipt}`;
    }
    setContent(status, { text: this.#voteErrors.get(id) ?? (this.#unconfirmedChoices.has(id) ? "Sending your vote" : note) });
  }

  /**
   * @param {HTMLElement} item
   * @param {{id: string, voteCount: number} & Content} question
   * @param {number | undefined} confirmedChoice
   */
  #renderQuestion(item, { id, text, name, voteCount }, confirmedChoice) {
    const [author, button] = item.children[1].children;
    const isPressed = (this.#unconfirmedChoices.get(id) ?? confirmedChoice) === 1;
    const action = this.#unconfirmedChoices.has(id) ? "Sending" : isPressed ? "Voted here" : "Vote";
    setContent(item.children[0], { text });
    setContent(author, { text: this.#voteErrors.get(id) ?? `${name ?? "Anonymous"} · ${formatVoteCount(voteCount)}` });
    setContent(button, { text: action, label: `${action}: ${text}`, className: "", isPressed, onClick: () => this.#sendVote(id, Number(!isPressed)) });
  }
}
