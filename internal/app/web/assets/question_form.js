// The attendee's form for a question.

import { createOutbox, loadSubmissions, updateSubmissions } from "./audience_memory.js";
import { getElement, setText } from "./dom.js";
import { translate } from "./messages.js";
import { originStorage, tabStorage } from "./storage.js";
import { createRandomID } from "./submitter.js";

const maxCharacterCount = 300;
const draftKey = "question_draft";

/** @param {import("./outbox.js").RequestState} request */
function describeRequest({ outcome, reason }) {
  if (outcome === "sending") return reason ? `${translate("still_sending")} ${reason}` : translate("sending");
  return `${outcome === "refused" ? translate("question_refused") : translate("question_unknown")} ${reason}`;
}

/**
 * Lets this browser show an invitation to the author of the question with id.
 * @param {{is_anonymous: boolean}} body
 * @param {{id?: string}} response A refusal has the ID too, since an earlier attempt can have been stored.
 */
function rememberQuestion(body, { id }) {
  if (id && !body.is_anonymous) updateSubmissions((submissions) => (submissions.questionIDs = [...new Set([...submissions.questionIDs, id])]));
}

export class QuestionForm {
  #form = getElement("question-form", HTMLFormElement);
  #input = getElement("question-text", HTMLTextAreaElement);
  #anonymous = getElement("anonymous", HTMLInputElement);
  #participantName;
  #namedOutbox;
  #anonymousOutbox;
  /** The nonce of the question that the form shows or has last sent. It is the key of its request. */
  #nonce = "";
  #acceptsQuestions = false;
  /** True from a confirmation that arrives while the questions are closed until they open. */
  #hasLateReceipt = false;

  /**
   * @param {import("./submitter.js").Submitter} submitter
   * @param {string} participantName
   * @param {() => void} handleChange Its owner then calls render.
   */
  constructor(submitter, participantName, handleChange) {
    this.#participantName = participantName;
    const handlers = { handleConfirmation: rememberQuestion, handleRefusal: rememberQuestion };
    this.#namedOutbox = createOutbox(submitter, "questions", originStorage, handlers);
    // The text of an anonymous question does not outlast its tab.
    this.#anonymousOutbox = createOutbox(submitter, "questions", tabStorage, handlers, "anonymous_questions");
    const request = [...this.#namedOutbox.listRequests(), ...this.#anonymousOutbox.listRequests()].at(-1);
    this.#nonce = request?.key ?? "";
    this.#input.value = request?.body.text ?? tabStorage.getItem(draftKey) ?? "";
    this.#anonymous.checked = request?.body.is_anonymous ?? Boolean(loadSubmissions().asksAnonymously);
    for (const outbox of [this.#namedOutbox, this.#anonymousOutbox]) {
      outbox.resumeRequests();
      outbox.addEventListener("change", () => {
        if (this.#input.readOnly && !this.#findRequest()) this.#showReceipt();
        handleChange();
      });
    }
    this.#input.readOnly = this.#findRequest()?.outcome === "sending";
    this.#anonymous.addEventListener("change", () => updateSubmissions((submissions) => (submissions.asksAnonymously = this.#anonymous.checked)));
    this.#form.addEventListener("input", () => {
      tabStorage.setItem(draftKey, this.#input.value);
      this.#discardRequest();
      handleChange();
    });
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      if (!this.#input.readOnly) this.#sendQuestion();
    });
  }

  /** Whether the form has a question that no server has confirmed. */
  get hasRequest() {
    return this.#findRequest() !== undefined;
  }

  #findRequest() {
    return this.#namedOutbox.findRequest(this.#nonce) ?? this.#anonymousOutbox.findRequest(this.#nonce);
  }

  /** The nonce stays, so that sending the same text again adds no second question. */
  #discardRequest() {
    for (const outbox of [this.#namedOutbox, this.#anonymousOutbox]) if (outbox.findRequest(this.#nonce)) outbox.discardRequest(this.#nonce);
  }

  #sendQuestion() {
    const body = { text: this.#input.value, is_anonymous: this.#anonymous.checked, nonce: (this.#nonce ||= createRandomID()) };
    tabStorage.setItem(draftKey, "");
    (body.is_anonymous ? this.#anonymousOutbox : this.#namedOutbox).sendRequest(body.nonce, body);
  }

  #showReceipt() {
    [this.#nonce, this.#input.value, this.#hasLateReceipt] = ["", "", !this.#acceptsQuestions];
    setText("question-status", translate("question_received"));
  }

  /**
   * Returns whether the form is visible. It outlasts the closing of the questions while it has a text or that text's outcome.
   * @param {boolean | undefined} acceptsQuestions Undefined until the meeting's state has arrived.
   */
  render(acceptsQuestions) {
    this.#acceptsQuestions = Boolean(acceptsQuestions);
    this.#hasLateReceipt &&= !acceptsQuestions;
    const request = this.#findRequest();
    this.#input.readOnly = this.#anonymous.disabled = request?.outcome === "sending";
    if (request) setText("question-status", describeRequest(request));
    const remainingCount = maxCharacterCount - [...this.#input.value.trim()].length;
    const limit = remainingCount < 0 ? translate("question_characters_over", { count: -remainingCount }) : translate("question_characters_left", { count: remainingCount });
    this.#input.setCustomValidity(remainingCount < 0 ? limit : "");
    const author = this.#anonymous.checked ? translate("question_no_name") : translate("question_author", { name: this.#participantName });
    setText("question-note", `${author} ${acceptsQuestions === false ? translate("questions_closed") : limit}`);
    this.#form.hidden = !acceptsQuestions && this.#input.value === "" && !this.#hasLateReceipt;
    return !this.#form.hidden;
  }
}
