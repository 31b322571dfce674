// The part of the console's replay card that schedules, lists and stops rebroadcasts.

import { callServer, runCommand } from "./console_api.js";
import { askConfirmation } from "./console_control.js";
import { describeRegions, stateContents, timeFormat } from "./console_meetings.js";
import { bindButton, createElement, getElement, setText, setVisible } from "./dom.js";
import { setContent, syncChildren } from "./widgets.js";

/** @typedef {import("./console_meetings.js").Meeting} Meeting */

export class RebroadcastPanel {
  #dialog = getElement("rebroadcast-dialog", HTMLDialogElement);
  #nameInput = getElement("rebroadcast-name", HTMLInputElement);
  #regionInputs;
  #getReplayPath;

  /**
   * @param {string[]} regionNames
   * @param {() => string} getReplayPath
   */
  constructor(regionNames, getReplayPath) {
    this.#getReplayPath = getReplayPath;
    this.#regionInputs = regionNames.map((value) => Object.assign(createElement("input", ""), { type: "checkbox", value, defaultChecked: true }));
    getElement("rebroadcast-regions", HTMLElement).append(...this.#regionInputs.map((input) => createElement("label", "check", input, input.value)));
    const form = getElement("rebroadcast-form", HTMLFormElement);
    bindButton("new-rebroadcast", () => {
      form.reset();
      setText("rebroadcast-error", "");
      this.#dialog.showModal();
    });
    bindButton("close-rebroadcast-form", () => this.#dialog.close());
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      void this.#scheduleRebroadcast();
    });
  }

  /** @param {string} name */
  #getPath(name) {
    return `${this.#getReplayPath()}/rebroadcasts/${encodeURIComponent(name)}`;
  }

  async #scheduleRebroadcast() {
    const regions = this.#regionInputs.filter(({ checked }) => checked).map(({ value }) => value);
    if (regions.length === 0) return setText("rebroadcast-error", "Select at least one region.");
    const name = this.#nameInput.value.trim();
    const body = { start_time: new Date(getElement("rebroadcast-start", HTMLInputElement).value), regions: regions.length < this.#regionInputs.length ? regions : [] };
    if (!(await runCommand(() => callServer("POST", this.#getPath(name), body), "rebroadcast-error"))) return;
    this.#dialog.close();
    setText("replay-outcome", `Its attendees need new links: with sign-in ${location.origin}/sign-in?meeting=${name}, or from an operator's “meshrelay token DIR --meeting ${name}”.`);
  }

  /** @param {Meeting} meeting */
  async #stopRebroadcast({ name, state }) {
    const label = state === "planned" ? "Cancel rebroadcast" : "End rebroadcast";
    const question = { title: `Stop ${name}?`, text: "Its links stop working, and it cannot be resumed. The replay stays published.", label, isDangerous: true };
    const path = this.#getPath(name);
    if (await askConfirmation(question)) await runCommand(() => callServer("DELETE", path));
  }

  /**
   * @param {Meeting[]} meetings
   * @param {boolean} isPublished
   */
  render(meetings, isPublished) {
    setVisible("new-rebroadcast", isPublished);
    setVisible("rebroadcasts", meetings.length > 0);
    const createRow = () => createElement("li", "",
      createElement("div", "person", createElement("bdi", ""), createElement("span", "muted")), createElement("span", "pill"), createElement("div", "row", createElement("button", "")));
    syncChildren(getElement("rebroadcasts", HTMLElement), meetings, ({ name }) => name, createRow, (row, meeting) => {
      const [description, pill, { children: [button] }] = row.children;
      setContent(description.children[0], { text: `Rebroadcast ${meeting.name}` });
      setContent(description.children[1], { text: [meeting.start_time && timeFormat.format(new Date(meeting.start_time)), describeRegions(meeting)].filter(Boolean).join(" · ") });
      setContent(pill, stateContents[meeting.state]);
      setContent(button, { text: "Stop", label: `Stop ${meeting.name}`, onClick: () => this.#stopRebroadcast(meeting) });
      button.toggleAttribute("hidden", meeting.state === "ended" || meeting.state === "deleted");
    });
  }
}
