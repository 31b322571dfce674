// The console's card that publishes and withdraws the replay of an ended meeting.

import { formatError, token } from "./api.js";
import { callServer, getPageURL, pollServer, readServer, runCommand } from "./console_api.js";
import { askConfirmation } from "./console_control.js";
import { RebroadcastPanel } from "./console_rebroadcast.js";
import { bindButton, getElement, setText, setVisible } from "./dom.js";
import { formatWithPrefix } from "./figures.js";
import { setContent, syncChildren } from "./widgets.js";

const refreshIntervalMs = 1500;
const stateTexts = {
  unpublished: "Not published. Attendees cannot watch the recording.",
  preparing: "Preparing the replay. You can close this page.",
  published: "Published. Attendees watch it with their own links.",
  failed: "The replay could not be published.",
  incomplete: "Not published. Try again once the problem below is solved, or publish what there is.",
  deleted: "The recording has been deleted.",
};

/**
 * @typedef {object} ReplayStatus
 * @property {keyof stateTexts} state
 * @property {boolean} [is_waiting] The failed request stands.
 * @property {{stage: string, percent: number}} [progress]
 * @property {string[]} [problems]
 * @property {number} copy_count
 * @property {number} sent_bytes
 * @property {string[]} [lacking_servers]
 * @property {import("./console_meetings.js").Meeting[]} [rebroadcasts]
 */

/** @param {ReplayStatus} status */
function describeDetails({ state, is_waiting: isWaiting, progress, copy_count: copyCount, sent_bytes: sentBytes, lacking_servers: lacking = [] }) {
  if (state === "preparing") return progress ? formatError(`${progress.stage.replace("chunks", "the recording")}: ${progress.percent}%`) : "This waits while a meeting is live.";
  if (isWaiting) return "It is published without another click if a server that returns can build it. Select Withdraw to prevent that.";
  if (state !== "published") return "";
  return `Stored on ${copyCount} of ${copyCount + lacking.length} servers, which have sent ${formatWithPrefix(sentBytes, "B")} to viewers.`;
}

export class ReplayPanel {
  #select = getElement("replay-meeting", HTMLSelectElement);
  #isRefreshing = false;
  #canWatch;
  #rebroadcasts;
  /** @type {{id: string, successText: string} | undefined} The last command, while some server has not confirmed it. */
  #pendingCommand;

  /** @param {import("./console_api.js").Session} session */
  constructor(session) {
    this.#canWatch = session.role === "producer";
    this.#rebroadcasts = new RebroadcastPanel(session.region_names, () => this.#getPath());
    this.#select.addEventListener("change", () => this.#refreshStatus());
    setInterval(() => document.hidden || Promise.all([this.#refreshStatus(), this.#refreshOutcome()]), refreshIntervalMs);
    const publication = { title: "Publish the replay?", text: "Everybody with a link to this meeting can watch what was on air, except those who were removed.", label: "Publish" };
    bindButton("publish-replay", () => this.#submitCommand(publication, "POST", this.#getPath(), {}));
    bindButton("publish-incomplete", () => this.#submitCommand(publication, "POST", this.#getPath(), { allow_incomplete: true }));
    const withdrawal = { title: "Withdraw the replay?", text: "It stops for everybody, and so do its rebroadcasts. The recording stays, and you can publish it again.", label: "Withdraw", isDangerous: true };
    bindButton("withdraw-replay", () => this.#submitCommand(withdrawal, "DELETE", this.#getPath()));
    getElement("replay-removal-form", HTMLFormElement).addEventListener("submit", async (event) => {
      event.preventDefault();
      const input = getElement("replay-subject", HTMLInputElement);
      const subject = input.value;
      const removal = { title: `Remove ${subject}?`, text: "Their link no longer plays this replay. This cannot be undone.", label: "Remove", isDangerous: true };
      if (await this.#submitCommand(removal, "POST", `${this.#getPath()}/removals`, { subject }, `No link that was issued to exactly ${subject} plays this replay now. A different spelling is not affected.`)) input.value = "";
    });
    getElement("loss-form", HTMLFormElement).addEventListener("submit", async (event) => {
      event.preventDefault();
      const input = getElement("loss-subject", HTMLInputElement);
      const subject = input.value;
      const path = `meetings/${encodeURIComponent(this.#select.value)}/accepted-losses`;
      const acceptance = { title: `Accept the loss of ${subject}?`, text: "The recording counts as complete without what their computer has not sent. This cannot be undone.", label: "Accept loss" };
      if (await this.#submitCommand(acceptance, "POST", path, { subject }, `The recording no longer waits for exactly ${subject}. You can publish or export it again.`)) input.value = "";
    });
  }

  /** @param {{name: string, title: string}[]} meetings The ended meetings that the user may publish. */
  setMeetings(meetings) {
    const previousName = this.#select.value;
    syncChildren(this.#select, meetings, ({ name }) => name, ({ name }) => new Option("", name), (option, { title }) => setContent(option, { text: title }));
    setVisible("replay-meeting", !this.#canWatch);
    if (meetings.length === 0) setVisible("replay-card", false);
    if (this.#select.value !== previousName) this.#refreshStatus();
  }

  #getPath() {
    return `replays/${encodeURIComponent(this.#select.value)}`;
  }

  /**
   * Returns whether the user confirmed, and a server accepted the command.
   * @param {Parameters<typeof askConfirmation>[0]} question
   * @param {string} method
   * @param {string} path
   * @param {object} [body]
   */
  async #submitCommand(question, method, path, body, successText = "") {
    return (await askConfirmation(question)) && runCommand(async () => {
      this.#renderOutcome(await (await callServer(method, path, body)).json(), successText);
      await this.#refreshStatus();
    });
  }

  /**
   * @param {import("./console_control.js").Outcome} outcome
   * @param {string} successText
   */
  #renderOutcome({ id, unapplied_servers: servers }, successText) {
    this.#pendingCommand = servers?.length ? { id, successText } : undefined;
    setText("replay-outcome", servers?.length ? `Not yet confirmed by ${servers.join(", ")}. The command takes effect there when they reconnect.` : successText);
  }

  async #refreshOutcome() {
    const command = this.#pendingCommand;
    const outcome = command && (await pollServer(`actions/${command.id}`).catch(() => undefined)); // The top bar shows a lost connection.
    if (outcome && command === this.#pendingCommand) this.#renderOutcome(outcome, command.successText);
  }

  async #refreshStatus() {
    if (!this.#select.value || this.#isRefreshing) return;
    const path = this.#getPath();
    this.#isRefreshing = true;
    /** @type {ReplayStatus | undefined} */
    const status = await readServer(path).catch(() => undefined); // The top bar shows a lost connection.
    this.#isRefreshing = false;
    if (!status || path !== this.#getPath()) return;
    const isRequested = status.state === "preparing" || status.state === "published";
    setVisible("replay-card", true);
    setText("replay-state", stateTexts[status.state]);
    setText("replay-details", describeDetails(status));
    const problemText = (status.problems ?? []).map(formatError).join(" ");
    setText("replay-problems", problemText && status.state === "published" ? `When it was built: ${problemText}` : problemText);
    setVisible("publish-replay", !isRequested && status.state !== "deleted");
    setVisible("publish-incomplete", status.state === "incomplete");
    setVisible("withdraw-replay", isRequested || status.is_waiting === true);
    setVisible("loss-form", !isRequested && status.state !== "deleted");
    setVisible("replay-removal-form", isRequested);
    this.#rebroadcasts.render(status.rebroadcasts ?? [], status.state === "published");
    setVisible("watch-replay", this.#canWatch && status.state === "published");
    // A new tab does not have this one's storage.
    getElement("watch-replay", HTMLAnchorElement).href = `${getPageURL("/replay").split("#")[0]}#${new URLSearchParams({ token })}`;
  }
}
