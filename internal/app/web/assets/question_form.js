// The attendee's form for a question.

import { formatError } from "./api.js";
import { updateSubmissions } from "./audience_memory.js";
import { getElement, setText } from "./dom.js";
import { tabStorage } from "./storage.js";
import { createRandomID } from "./submitter.js";

const maxCharacterCount = 300;
// The nonce outlasts a reload until its question is confirmed, so that sending the same text again adds no second question.
const nonceKey = "question_nonce";

/**
 * @param {import("./submitter.js").Submitter} submitter
 * @param {string} participantName
 */
export function bindQuestionForm(submitter, participantName) {
  const form = getElement("question-form", HTMLFormElement);
  const input = getElement("question-text", HTMLTextAreaElement);
  const anonymous = getElement("anonymous", HTMLInputElement);
  const renderNote = () => {
    const remainingCount = maxCharacterCount - [...input.value.trim()].length;
    const limit = remainingCount < 0 ? `${-remainingCount} characters too many.` : `${remainingCount} characters left.`;
    input.setCustomValidity(remainingCount < 0 ? limit : "");
    setText("question-note", `${anonymous.checked ? "Your name is not stored or shown." : `You ask as ${participantName}.`} ${limit}`);
  };
  renderNote();
  form.addEventListener("input", renderNote);
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    if (input.readOnly) return;
    const body = { text: input.value, is_anonymous: anonymous.checked, nonce: tabStorage.getItem(nonceKey) || createRandomID() };
    tabStorage.setItem(nonceKey, body.nonce);
    input.readOnly = anonymous.disabled = true;
    setText("question-status", "Sending");
    try {
      const { id } = await submitter.submitBody("/api/audience/questions", () => body, (error) => setText("question-status", `Still sending. ${formatError(error)}`));
      if (!body.is_anonymous) updateSubmissions(({ questionIDs }) => questionIDs.push(id));
      tabStorage.setItem(nonceKey, "");
      input.value = "";
      setText("question-status", "Your question was received. Others see it if a producer publishes it.");
    } catch (error) {
      setText("question-status", formatError(error));
    }
    input.readOnly = anonymous.disabled = false;
    renderNote();
  });
}
