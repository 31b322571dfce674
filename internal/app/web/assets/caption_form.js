// The captioner's form. It posts the current line after each word, and each post replaces the previous one.

import { formatError } from "./api.js";
import { getElement, setText } from "./dom.js";
import { getLanguageName } from "./languages.js";
import { translate } from "./messages.js";
import { originStorage } from "./storage.js";
import { createRandomID } from "./submitter.js";

const languageKey = "captioner_language";
const commonLanguages = "ar bn cs da de el en es fi fr he hi hu id it ja ko ms nb nl pl pt pt-BR ro ru sv ta th tr uk vi zh-Hans zh-Hant".split(" ");
// A line ends by itself at the first word boundary after lineCharacterCount. The servers accept maxCharacterCount.
const lineCharacterCount = 70;
const maxCharacterCount = 200;
// A word without a following space is posted after this pause.
const pauseMs = 700;
// The captioner hears the words at least this long after they were spoken.
const playoutDelayMs = 500;
// Lines start at least this far apart, which keeps the parts of a pasted paragraph in order.
const lineSpacingMs = 1000;
// An older line is no use to attendees, and servers refuse it.
const maxAgeMs = 50_000;
// A server subtracts a line's age from the request's arrival. So a post that took longer than this is repeated once with its new age.
const maxPostDurationMs = 1000;

/** @typedef {{id: string, revision: number, language: string, text: string, startTime: number, editTime: number, isPosting: boolean, postedText: string}} Line */

/**
 * Posts line until the servers have its latest text.
 * @param {import("./submitter.js").Submitter} submitter
 * @param {Line} line
 * @param {(line: Line) => void} discardLine Called if the servers have confirmed no text of line, and no retry follows.
 */
async function postLine(submitter, line, discardLine) {
  if (line.isPosting) return;
  line.isPosting = true;
  let [text, sendTime] = ["", 0];
  // Whether every post since the last confirmed one has had its text. An unconfirmed one with another text can be stored too.
  let isRepeating = false;
  const isSaved = () => isRepeating && line.postedText === line.text;
  const getBody = () => {
    [text, sendTime, isRepeating] = [line.text, performance.now(), isSaved()];
    const times = { age_ms: Math.round(Math.min(sendTime - line.startTime, maxAgeMs)), last_word_ms: Math.max(Math.round(line.editTime - line.startTime), 1) };
    return { id: line.id, revision: ++line.revision, language: line.language, text, ...times };
  };
  const handleFailure = (/** @type {unknown} */ error) => {
    if (performance.now() - line.editTime > maxAgeMs) throw error;
    if (isSaved()) throw error; // Only the repetition has failed.
    setText("caption-status", `${translate("caption_pending")} ${formatError(error)}`);
  };
  try {
    for (let needsRepeat = false; needsRepeat || line.postedText !== line.text; ) {
      await submitter.submitBody("/api/captions", getBody, handleFailure);
      needsRepeat = !needsRepeat && performance.now() - sendTime > maxPostDurationMs;
      [line.postedText, isRepeating] = [text, true];
      setText("caption-status", "");
    }
  } catch (error) {
    if (!isSaved()) setText("caption-status", `${translate("caption_lost", { text: line.text })} ${formatError(error)}`);
    if (!line.postedText) discardLine(line);
  }
  line.isPosting = false;
}

/**
 * Returns the longest start of text that fits a caption, and the rest. Only a word that fits no caption is cut.
 * @param {string} text
 */
function splitCaption(text) {
  const characters = [...text];
  const spaceIndex = characters.findLastIndex((character, index) => index <= maxCharacterCount && /\s/.test(character));
  const count = characters.length > maxCharacterCount && spaceIndex > 0 ? spaceIndex : maxCharacterCount;
  return [characters.slice(0, count).join(""), characters.slice(count).join("").trimStart()];
}

/** @param {import("./submitter.js").Submitter} submitter */
export function bindCaptionForm(submitter) {
  const form = getElement("caption-form", HTMLFormElement);
  const select = getElement("caption-form-language", HTMLSelectElement);
  const input = getElement("caption-text", HTMLInputElement);
  const chosen = originStorage.getItem(languageKey) ?? navigator.language.split("-")[0];
  select.append(...[...new Set([chosen, ...commonLanguages])].map((tag) => new Option(getLanguageName(tag), tag)));
  /** @type {Line | undefined} */
  let line;
  /** @type {{line: Line, inputText: string} | undefined} The previous line and its text in the field, if it ended by itself. */
  let wrapped;
  let [pauseTimer, nextStartTime] = [0, -Infinity];
  const startLine = () => (line ??= {
    id: createRandomID(), revision: 0, language: select.value, text: "", editTime: 0, isPosting: false, postedText: "",
    startTime: Math.max(performance.now() - playoutDelayMs, nextStartTime),
  });
  // Unsaved words can predate Go live, so they leave the field: a later line would air them under its own start time.
  const discardLine = (/** @type {Line} */ unsaved) => {
    if (wrapped?.line === unsaved) wrapped = undefined;
    if (line !== unsaved) return;
    const typed = input.value.trimStart();
    let commonLength = 0;
    while (commonLength < unsaved.text.length && typed[commonLength] === unsaved.text[commonLength]) commonLength++;
    [line, input.value] = [undefined, typed.slice(commonLength).trimStart()];
    if (input.value) startLine().startTime = unsaved.editTime - playoutDelayMs;
  };
  const postInput = (/** @type {boolean} */ shouldEndLine) => {
    clearTimeout(pauseTimer);
    const [text, rest] = splitCaption(input.value.trimStart());
    const current = Object.assign(startLine(), { text: text.trimEnd(), editTime: performance.now() });
    postLine(submitter, current, discardLine);
    if (!current.text) line = undefined; // The next words can follow a long pause, so they start their own line.
    if (!shouldEndLine && !rest) return;
    if (current.text) nextStartTime = current.startTime + lineSpacingMs;
    wrapped = { line: current, inputText: input.value.slice(0, input.value.length - rest.length) };
    line = undefined;
    input.value = rest;
    if (input.value) postInput(shouldEndLine);
  };
  const endLine = () => {
    postInput(true);
    wrapped = undefined;
  };
  // The captioner may not have seen the line end, so Backspace continues there.
  input.addEventListener("keydown", (event) => {
    if (event.key !== "Backspace" || event.isComposing || input.value || !wrapped || performance.now() - wrapped.line.editTime > maxAgeMs) return;
    if (line) postInput(false);
    [line, input.value] = [wrapped.line, wrapped.inputText];
    wrapped = undefined;
  });
  input.addEventListener("input", (event) => {
    startLine();
    clearTimeout(pauseTimer);
    if (/** @type {InputEvent} */ (event).isComposing) return;
    const isDeletion = /** @type {InputEvent} */ (event).inputType?.startsWith("delete");
    if (/(^|\s)$/.test(input.value)) postInput(input.value.length > lineCharacterCount && !isDeletion);
    else pauseTimer = setTimeout(postInput, pauseMs, false);
  });
  input.addEventListener("compositionend", () => postInput(input.value.length > lineCharacterCount));
  select.addEventListener("change", () => {
    originStorage.setItem(languageKey, select.value);
    endLine();
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    endLine();
  });
  form.hidden = false;
  input.focus();
}
