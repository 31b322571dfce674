// The console's form for a private cue to one speaker.

import { formatError } from "./api.js";
import { callServer, isUnanswered } from "./console_api.js";
import { getElement, setText, setVisible } from "./dom.js";
import { setContent, syncChildren } from "./widgets.js";

export function bindCueForm() {
  const [select, input] = [getElement("cue-speaker", HTMLSelectElement), getElement("cue-text", HTMLInputElement)];
  getElement("cue-form", HTMLFormElement).addEventListener("submit", async (event) => {
    event.preventDefault();
    const [name, text] = [select.selectedOptions[0].text, input.value];
    setText("cue-status", "Sending");
    try {
      await callServer("POST", "cues", { subject: select.value, text });
      setText("cue-status", `Delivered to ${name}: ${text}`);
      if (input.value === text) input.value = "";
    } catch (error) {
      setText("cue-status", isUnanswered(error) ? `The server did not answer, so ${name} may or may not have the cue.` : formatError(error));
    }
  });
}

/** @param {import("./console_control.js").Speaker[]} speakers */
export function renderCueForm(speakers) {
  setVisible("cue-form", speakers.length > 0);
  syncChildren(getElement("cue-speakers", HTMLElement), speakers, ({ subject }) => subject, ({ subject }) => new Option("", subject), (option, { name, subject }) => {
    setContent(option, { text: name || subject });
  });
}
