// The speaker page, which the speaker agent serves.

import { formatError, getJSON, retry, streamState, token } from "./api.js";
import { Capture } from "./capture.js";
import { bindButton, bindCopyButton, getElement, setText, setVisible } from "./dom.js";
import { Player } from "./player.js";
import { publishCapture } from "./publisher.js";
import { LevelMeter, renderDevices, renderState } from "./speaker_view.js";
import { getSpeakerName, Tile } from "./tile.js";

const renderIntervalMs = 100;

/**
 * @typedef {object} Meeting The response of /api/meeting.
 * @property {string} name
 * @property {string} participant_name
 * @property {import("./publisher.js").Bitrates} bitrates
 */

class SpeakerPage {
  /** @type {import("./speaker_view.js").SpeakerState | undefined} */
  #state;
  /** @type {AbortController | undefined} Set while the user has joined. */
  #publishing;
  #publishError = "";
  #meeting;
  #capture;
  #preview = new Tile();
  #monitor = new Tile();
  #player = new Player([this.#monitor.video]);
  #meter = new LevelMeter();

  /** @param {Meeting} meeting */
  constructor(meeting) {
    this.#meeting = meeting;
    this.#capture = new Capture(meeting.participant_name);
    Object.assign(this.#preview.video, { muted: true, autoplay: true, playsInline: true, id: "preview" });
    getElement("preview-stage", HTMLElement).prepend(this.#preview.element);
    getElement("monitor-stage", HTMLElement).prepend(this.#monitor.element);
    this.#bindControls();
    this.#showCapture();
    setInterval(() => this.#render(), renderIntervalMs);
  }

  /** Runs until the agent refuses the token. */
  async run() {
    void this.#capture.openSource("microphone").then(() => this.#capture.openSource("camera"));
    await Promise.all([
      retry(() => this.#player.play("/whep", new AbortController().signal), () => {}),
      retry(() => streamState("/api/events", (state) => this.#handleState(state)), () => (this.#state = undefined)),
    ]);
  }

  #bindControls() {
    const capture = this.#capture;
    capture.addEventListener("change", () => this.#showCapture());
    navigator.mediaDevices.addEventListener("devicechange", () => renderDevices(capture));
    for (const source of /** @type {const} */ (["microphone", "camera"])) {
      const select = getElement(source, HTMLSelectElement);
      select.addEventListener("change", () => capture.openSource(source, select.value));
    }
    bindButton("mute", () => capture.toggleMute(), "m");
    bindButton("camera-off", () => capture.toggleSource("camera"), "v");
    bindButton("share", () => capture.toggleSource("screen"), "s");
    bindButton("join", () => (this.#publishing ? this.#leave() : this.#join()));
    bindButton("start-sound", () => this.#player.startSound());
    setText("whip-url", `${location.origin}/whip`);
    bindCopyButton("copy-token", () => token);
  }

  /** @param {import("./speaker_view.js").SpeakerState} state */
  #handleState(state) {
    this.#state = state;
    if (state.view.phase === "ended") this.#leave();
  }

  async #join() {
    const controller = (this.#publishing = new AbortController());
    this.#publishError = "";
    this.#player.startSound();
    let ownSessionID = "";
    const publish = async () => {
      // Two publishers that both reconnect would replace each other forever.
      const { session_id: currentID } = await getJSON("/api/state");
      if (ownSessionID && currentID && currentID !== ownSessionID) return "Another page or encoder has taken over. Join again to replace it";
      ownSessionID = "";
      await publishCapture(this.#capture, this.#meeting.bitrates, controller.signal, (sessionID) => (ownSessionID = sessionID));
      return "";
    };
    const error = await retry(publish, () => {}, controller.signal).catch(formatError);
    if (controller.signal.aborted) return;
    this.#publishError = error;
    this.#leave();
  }

  #leave() {
    this.#publishing?.abort();
    this.#publishing = undefined;
  }

  #showCapture() {
    const track = this.#capture.getVideoTrack();
    const { video } = this.#preview;
    if (!(video.srcObject instanceof MediaStream && video.srcObject.getTracks().includes(track))) video.srcObject = new MediaStream([track]);
    video.classList.toggle("is-mirrored", track === this.#capture.tracks.camera);
    this.#preview.show(track === this.#capture.tracks.screen ? "Your screen" : `${this.#meeting.participant_name} (you)`, true, false);
    this.#meter.setTrack(this.#capture.tracks.microphone);
    void renderDevices(this.#capture);
  }

  #render() {
    renderState(this.#state, [this.#publishError, ...Object.values(this.#capture.errors)]);
    this.#meter.render();
    const joinButton = getElement("join", HTMLButtonElement);
    setText("join", this.#publishing ? "Leave" : "Join the meeting");
    joinButton.classList.toggle("is-primary", !this.#publishing);
    joinButton.disabled = this.#state?.view.phase === "ended";
    const { pictures: [picture], talkingIDs } = this.#player.getSources();
    const names = this.#state?.view.speaker_names;
    const shownID = this.#state?.is_active ? undefined : picture?.speakerID;
    this.#monitor.show(getSpeakerName(names, shownID), true, talkingIDs.includes(shownID ?? 0));
    setText("monitor-empty", shownID ? "" : this.#state?.is_active ? "You are the active speaker" : "No other speaker is on screen");
    setText("talking", talkingIDs.length > 0 ? `Talking: ${talkingIDs.map((id) => getSpeakerName(names, id)).sort().join(", ")}` : "Nobody else is talking");
    setVisible("start-sound", this.#player.isSoundBlocked);
  }
}

async function startPage() {
  if (!token) throw new Error("open the speaker link from your invitation");
  /** @type {Meeting} */
  const meeting = await retry(() => getJSON("/api/meeting"), () => {});
  document.title = `Speaking in ${meeting.name}`;
  setText("title", meeting.name);
  setVisible("studio", true);
  await new SpeakerPage(meeting).run();
}

startPage().catch((error) => {
  setVisible("studio", false);
  setText("failure", formatError(error));
});
