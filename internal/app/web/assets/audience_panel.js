// The attendee's panel of polls and published questions.

import { createOutbox, loadSubmissions, takeVoteOrder, updateSubmissions } from "./audience_memory.js";
import { bindButton, createElement, getElement, ignoreRepeatedClicks, setText, setVisible } from "./dom.js";
import { bindInvitation } from "./invitation.js";
import { liveText } from "./live_text.js";
import { translate } from "./messages.js";
import { createUserText, formatVoteCount, renderPollResults } from "./poll_results.js";
import { QuestionForm } from "./question_form.js";
import { originStorage } from "./storage.js";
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

/**
 * Returns the state of a vote that no server has confirmed, as sentences.
 * @param {import("./outbox.js").RequestState} request
 * @param {string} subject What names the vote.
 */
function describeUnconfirmedVote({ outcome, reason }, subject) {
  if (outcome === "sending") return reason ? `${translate("vote_still_sending")} ${reason}` : translate("vote_sending");
  return `${outcome === "refused" ? translate("vote_refused", { subject }) : translate("vote_unknown", { subject })} ${reason}`;
}

export class AudiencePanel {
  #isExpanded;
  /** @type {Set<string>} The states of polls that have opened the panel. */
  #announcedKeys = new Set();
  /** The latest choice of each vote that no server has confirmed, by the ID of its poll or question. */
  #votes;
  #questionForm;

  /**
   * Binds the controls, and resumes what an earlier page was sending.
   * @param {import("./submitter.js").Submitter} submitter
   * @param {string} participantName
   */
  constructor(submitter, participantName) {
    const renderInvitation = bindInvitation(submitter);
    this.#questionForm = new QuestionForm(submitter, participantName, () => {
      this.#renderPanel();
      renderInvitation();
    });
    this.#votes = createOutbox(submitter, "votes", originStorage, {
      handleConfirmation: ({ id, choice }) => updateSubmissions(({ choices }) => (choices[id] = choice)),
      // A refusal with a revision means that another device of this person has voted.
      handleRefusal: (body, { revision }) => (revision >= body.revision ? { ...body, ...takeVoteOrder(revision) } : undefined),
    });
    this.#isExpanded = this.#questionForm.hasRequest || this.#votes.listRequests().some(({ outcome }) => outcome !== "refused");
    this.#votes.resumeRequests();
    ignoreRepeatedClicks((button) => !button.closest("#questions")); // The second click would withdraw the vote.
    for (const source of [liveText, this.#votes]) source.addEventListener("change", () => this.#renderPanel());
    bindButton("toggle-audience", () => {
      this.#isExpanded = !this.#isExpanded;
      this.#renderPanel();
      getElement(this.#isExpanded ? "audience" : "toggle-audience", HTMLElement).focus();
    }, "q");
    bindButton("close-audience", () => getElement("toggle-audience", HTMLElement).click());
    this.#renderPanel();
  }

  /**
   * @param {string} id
   * @param {number} choice
   */
  #sendVote(id, choice) {
    this.#votes.sendRequest(id, { id, choice, ...takeVoteOrder(0) });
  }

  #renderPanel() {
    const index = /** @type {import("./live_text.js").Index} */ (liveText.getValue("index") ?? {});
    const polls = addContents(index.polls ?? []).reverse();
    const questions = addContents((index.question_ids ?? []).map((id, position) => ({ id, voteCount: index.vote_counts?.[position] ?? 0 })));
    for (const { id, state, text } of polls) {
      if (state === "closed" || this.#announcedKeys.has(id + state)) continue;
      this.#announcedKeys.add(id + state);
      this.#isExpanded = true;
      setText("audience-announcement", state === "open" ? translate("poll_new", { text }) : translate("poll_results", { text }));
    }
    const hasContent = this.#questionForm.render(index.accepts_questions) || polls.length + questions.length > 0;
    Object.assign(getElement("toggle-audience", HTMLElement), { hidden: !hasContent, ariaExpanded: String(this.#isExpanded) });
    setVisible("audience", hasContent && this.#isExpanded);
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
    const request = this.#votes.findRequest(id);
    const countedChoice = !request || request.outcome === "refused" ? confirmedChoice : undefined;
    // The page cannot know of a later vote from another device.
    const receipt = countedChoice === undefined ? "" : translate("vote_counted", { option: options[countedChoice] });
    const reason = state === "open" || request?.outcome === "sending" ? request?.reason : ""; // The note says that voting has closed.
    const voteState = request ? `${describeUnconfirmedVote({ ...request, reason: reason ?? "" }, translate("vote_subject_option", { option: options[request.body.choice] }))} ${receipt}` : receipt;
    let note = request ? voteState : receipt ? `${receipt} ${translate("vote_changeable")}` : translate("poll_hint");
    if (state === "open") {
      syncChildren(container, [...options.keys()], String, () => Object.assign(createElement("button", ""), { dir: "auto" }), (button, choice) => {
        const isPressed = choice === (request?.outcome === "sending" ? request.body.choice : countedChoice);
        setContent(button, { text: options[choice], className: "", isPressed, onClick: () => this.#sendVote(id, choice) });
      });
    } else {
      const votes = formatVoteCount(renderPollResults(container, options, counts));
      const total = isProvisional ? translate("poll_provisional", { votes }) : translate("poll_total", { votes });
      note = `${counts ? total : translate("poll_closed")} ${voteState}`;
    }
    setContent(status, { text: note.trim() });
  }

  /**
   * @param {HTMLElement} item
   * @param {{id: string, voteCount: number} & Content} question
   * @param {number | undefined} confirmedChoice
   */
  #renderQuestion(item, { id, text, name, voteCount }, confirmedChoice) {
    const [author, button] = item.children[1].children;
    const request = this.#votes.findRequest(id);
    const isPressed = request?.outcome !== "unknown" && (request?.outcome === "sending" ? request.body.choice : confirmedChoice) === 1;
    const action = request?.outcome === "sending" ? translate("sending") : isPressed ? translate("voted") : translate("vote");
    const failure = request?.reason && describeUnconfirmedVote(request, request.body.choice ? translate("vote_subject") : translate("vote_subject_withdrawal"));
    setContent(item.children[0], { text });
    setContent(author, { text: failure || `${name ?? translate("question_anonymous")} · ${formatVoteCount(voteCount)}` });
    setContent(button, { text: action, label: `${action}: ${text}`, className: "", isPressed, onClick: () => this.#sendVote(id, Number(!isPressed)) });
  }
}
