// The console's list of the interpreted languages, with their state, listeners and mute.

import { applyAction } from "./console_control.js";
import { createElement, getElement, getEnglishLanguageName, setVisible } from "./dom.js";
import { setContent, syncChildren } from "./widgets.js";

/** @typedef {import("./console_control.js").Speaker} Speaker */

/**
 * @param {Speaker[]} interpreters Those of one language.
 * @param {boolean} isLive
 * @returns {{text: string, tone?: "good" | "warning"}}
 */
function describeLanguage(interpreters, isLive) {
  const onStage = interpreters.filter((interpreter) => interpreter.is_on_stage);
  const unmuted = onStage.filter((interpreter) => !interpreter.is_muted);
  if (onStage.length === 0) return { text: "Backstage" };
  if (unmuted.length === 0) return { text: "Muted", tone: "warning" };
  if (!unmuted.some((interpreter) => interpreter.has_audio)) return { text: "No interpreter", tone: "warning" };
  return { text: isLive ? "On air" : "Ready", tone: "good" };
}

export class LanguagesPanel {
  /** @type {Record<string, number>} By tag. */
  listenerCounts = {};

  /**
   * @param {Speaker[]} speakers
   * @param {boolean} isLive
   * @param {boolean} canModerate
   */
  render(speakers, isLive, canModerate) {
    const languages = [...new Set(speakers.flatMap(({ language }) => language ?? []))];
    setVisible("languages-card", languages.length > 0);
    const createRow = () => createElement("li", "", createElement("div", "person", createElement("bdi", ""), createElement("span", "muted")), createElement("span", "pill"), createElement("button", ""));
    syncChildren(getElement("languages", HTMLElement), languages, (tag) => tag, createRow, (row, tag) => {
      const [person, pill, button] = row.children;
      const [name, count] = [getEnglishLanguageName(tag), this.listenerCounts[tag] ?? 0];
      const interpreters = speakers.filter(({ language }) => language === tag);
      const onStage = interpreters.filter((interpreter) => interpreter.is_on_stage);
      const heardNames = onStage.filter((interpreter) => !interpreter.is_muted && interpreter.has_audio).map((interpreter) => interpreter.name || interpreter.subject);
      setContent(person.children[0], { text: name });
      setContent(person.children[1], { text: [`${count.toLocaleString("en")} ${count === 1 ? "listener" : "listeners"}`, ...heardNames].join(" · ") });
      setContent(pill, describeLanguage(interpreters, isLive));
      // A mute also names those who have handed over, so that they cannot take over.
      const [text, kind] = onStage.length === 0 ? ["Bring on stage", "move_on_stage"] : onStage.every((interpreter) => interpreter.is_muted) ? ["Unmute", "unmute_speaker"] : ["Mute", "mute_speaker"];
      const onClick = () => Promise.all((onStage.length === 0 ? interpreters : onStage).map(({ subject, id }) => applyAction({ kind, subject, speaker: id })));
      setContent(button, { text, label: `${text}: ${name}`, onClick });
      button.toggleAttribute("hidden", !canModerate);
    });
  }
}
