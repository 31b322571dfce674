// The controls that select a page of the console's questions. The selection outlasts a reload.

import { getElement, setText, setVisible } from "./dom.js";
import { tabStorage } from "./storage.js";
import { setContent } from "./widgets.js";

export const questionStateNames = { pending: "To review", published: "Published", answered: "Answered", dismissed: "Dismissed" };

/** @typedef {{question_counts: Record<string, number>, questions: unknown[], match_count: number, offset: number, next_cursor?: string}} QuestionPage A `board.QuestionPage`. */

/** @param {number} count */
const formatCount = (count) => count.toLocaleString("en");

export class QuestionSearch {
  #fields = { state: getElement("question-state", HTMLSelectElement), sort: getElement("question-sort", HTMLSelectElement), query: getElement("question-query", HTMLInputElement) };
  /** @type {string[]} The cursors of the pages from the second to the selected one. */
  #cursors = [];
  /** @type {string | undefined} Undefined on the last page, and until the selected page has arrived. */
  #nextCursor;
  #storageKey;
  #handleChange;

  /**
   * @param {string} meeting
   * @param {() => void} handleChange
   */
  constructor(meeting, handleChange) {
    this.#storageKey = `question_search_${meeting}`;
    this.#handleChange = handleChange;
    this.#fields.state.append(...[...Object.keys(questionStateNames), ""].map((state) => new Option("", state)));
    const stored = JSON.parse(tabStorage.getItem(this.#storageKey) ?? "{}");
    this.#cursors = stored.cursors ?? [];
    for (const [name, field] of Object.entries(this.#fields)) {
      field.value = stored[name] ?? field.value;
      field.addEventListener(name === "query" ? "input" : "change", () => this.#selectPage([]));
    }
    // These buttons are never disabled, which would lose the keyboard's focus.
    getElement("first-questions", HTMLButtonElement).onclick = () => this.#selectPage([]);
    getElement("previous-questions", HTMLButtonElement).onclick = () => this.#selectPage(this.#cursors.slice(0, -1));
    getElement("next-questions", HTMLButtonElement).onclick = () => this.#nextCursor && this.#selectPage([...this.#cursors, this.#nextCursor]);
  }

  #getValues() {
    const { state, sort, query } = this.#fields;
    return { state: state.value, sort: sort.value, query: query.value.trim() };
  }

  /** @param {string[]} cursors */
  #selectPage(cursors) {
    [this.#cursors, this.#nextCursor] = [cursors, undefined];
    tabStorage.setItem(this.#storageKey, JSON.stringify({ ...this.#getValues(), cursors }));
    getElement("questions", HTMLElement).scrollTop = 0;
    this.#handleChange();
  }

  /** Returns the query of the request for the selected page. */
  getParameters() {
    return new URLSearchParams({ ...this.#getValues(), cursor: this.#cursors.at(-1) ?? "" });
  }

  /**
   * @param {QuestionPage} page
   * @param {string} emptyNote
   */
  renderPage({ question_counts: counts, questions, match_count: matchCount, offset, next_cursor: nextCursor }, emptyNote) {
    this.#nextCursor = nextCursor;
    const totalCount = Object.values(counts).reduce((sum, count) => sum + count, 0);
    const labels = [...Object.entries(questionStateNames).map(([state, name]) => `${name} (${formatCount(counts[state] ?? 0)})`), `All (${formatCount(totalCount)})`];
    labels.forEach((text, index) => setContent(this.#fields.state.options[index], { text }));
    const hasPages = offset > 0 || nextCursor !== undefined;
    const range = questions.length > 0 ? `${formatCount(offset + 1)} to ${formatCount(offset + questions.length)} of ${formatCount(matchCount)}` : "No further questions.";
    setText("questions-note", hasPages ? range : questions.length > 0 ? "" : this.#fields.query.value.trim() ? "No question here matches the search." : emptyNote);
    setVisible("question-pages", hasPages);
    for (const [id, isEnabled] of Object.entries({ "first-questions": offset > 0, "previous-questions": offset > 0, "next-questions": nextCursor !== undefined })) {
      getElement(id, HTMLButtonElement).ariaDisabled = String(!isEnabled);
    }
  }
}
