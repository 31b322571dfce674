// The speaker page, which the speaker agent serves.

import { formatError, getJSON, linkParameters, postJSON, retry, streamState, token } from "./api.js";
import { Capture, deviceSources } from "./capture.js";
import { bindButton, bindCopyButton, getElement, ignoreRepeatedClicks, setText, setVisible } from "./dom.js";
import { Player } from "./player.js";
import { probeLoopback, publishCapture } from "./publisher.js";
import { LevelMeter, renderControls, renderDevices, renderState } from "./speaker_view.js";
import { originStorage } from "./storage.js";
import { getSpeakerName, Tile } from "./tile.js";

const renderIntervalMs = 100;
// After a longer interruption the user may have walked away, so only a click puts them on air again.
const maxInterruptionMs = 30_000;
// ICE reports a lost path about 7 s after its last packet.
const maxDetectionDelayMs = 8000;
// The key of the last WHIP session of an unloaded page. It sends nothing, although the program can still report it.
const closedSessionKey = "closed-session";

/**
 * @typedef {object} Meeting The response of /api/meeting.
 * @property {string} name
 * @property {string} participant_name
 * @property {import("./publisher.js").Bitrates} bitrates
 * @property {string} [host_url] The origin of the attendee agent that runs the program.
 */

class SpeakerPage {
  /** @type {import("./speaker_view.js").SpeakerState | undefined} */
  #state;
  /** @type {import("./speaker_view.js").SpeakerState} The latest state, also while the agent does not answer. */
  #lastState;
  /** @type {Set<string>} The WHIP sessions that this page has created. */
  #ownSessionIDs = new Set();
  /** @type {AbortController | undefined} Set while the user has joined. */
  #publishing;
  #publishError = "";
  /** @type {string[]} The periods in which the user had joined and the program received nothing. */
  #interruptions = [];
  #lastTickTime = Date.now();
  #meeting;
  #capture;
  #preview = new Tile();
  #monitor = new Tile();
  #player = new Player([this.#monitor.video]);
  #meter = new LevelMeter();

  /**
   * @param {Meeting} meeting
   * @param {import("./speaker_view.js").SpeakerState} state
   */
  constructor(meeting, state) {
    this.#meeting = meeting;
    this.#lastState = state;
    this.#capture = new Capture(meeting.participant_name);
    Object.assign(this.#preview.video, { muted: true, autoplay: true, playsInline: true, id: "preview" });
    getElement("preview-stage", HTMLElement).prepend(this.#preview.element);
    getElement("monitor-stage", HTMLElement).prepend(this.#monitor.element);
    this.#bindControls();
    this.#handleState(state);
    this.#showCapture();
    addEventListener("pagehide", () => {
      const sessionID = [...this.#ownSessionIDs].at(-1);
      if (sessionID) originStorage.setItem(closedSessionKey, sessionID);
    });
    setInterval(() => {
      this.#leaveAfterSleep();
      this.#render();
    }, renderIntervalMs);
  }

  /** Runs until the agent refuses the token. */
  async run() {
    void this.#capture.openDevices();
    probeLoopback();
    await Promise.all([
      retry(() => this.#player.play("/whep", new AbortController().signal), () => {}),
      retry(() => streamState("/api/events", (state) => this.#handleState(state)), () => {
        // The program exits after a refusal, whose reason stays on the page.
        if (this.#lastState.state !== "refused") this.#state = undefined;
        if (!this.#capture.isClosed) this.#restartHostedProgram();
      }),
    ]).finally(() => this.#endCapture());
  }

  #restartHostedProgram() {
    const { host_url: hostURL } = this.#meeting;
    // The next failure of the event stream repeats a failed request.
    if (hostURL) postJSON(`${hostURL}/api/speak`, { region: linkParameters.get("region") ?? "" }).catch(() => {});
  }

  #bindControls() {
    const capture = this.#capture;
    capture.addEventListener("change", () => this.#showCapture());
    navigator.mediaDevices.addEventListener("devicechange", () => renderDevices(capture));
    for (const source of deviceSources) {
      const select = getElement(source, HTMLSelectElement);
      select.addEventListener("change", () => capture.selectDevice(source, select.value));
    }
    // An off switch does what it shows: unless it is pressed, it turns its source off.
    const isPressed = (/** @type {string} */ id) => getElement(id, HTMLButtonElement).ariaPressed === "true";
    bindButton("mute", () => capture.setOn("microphone", isPressed("mute")), "m");
    bindButton("camera-off", () => capture.setOn("camera", isPressed("camera-off")), "v");
    bindButton("share", () => capture.setOn("screen", !capture.isOn.screen), "s");
    ignoreRepeatedClicks((button) => button.matches(".is-off-switch[aria-pressed=false]"));
    bindButton("join", () => (this.#publishing ? this.#leave() : this.#join()));
    bindButton("start-sound", () => this.#player.startSound());
    setText("whip-url", `${location.origin}/whip`);
    bindCopyButton("copy-token", () => token);
  }

  /** @param {import("./speaker_view.js").SpeakerState} state */
  #handleState(state) {
    // Only a click may take the link back, so this page must not reconnect by itself. A program that has just started
    // has no session, and can mistake its own previous start for another.
    if (state.state === "superseded" && this.#lastState.state !== "superseded" && state.session_id) this.#leave();
    if (state.is_stopping) this.#leave();
    this.#state = state;
    this.#lastState = state;
    if (state.view.phase === "ended" || state.state === "refused") this.#endCapture();
    renderControls(this.#capture, this.#hasOtherPublisher());
  }

  /** Reports whether another page, an encoder or another computer publishes for this speaker. */
  #hasOtherPublisher() {
    const { state, view, session_id: sessionID, is_publishing: isConnected } = this.#lastState;
    if (view.phase === "ended" || state === "refused") return false;
    // While this page joins, a session that is not connected yet is its own.
    const isOwnSession = this.#ownSessionIDs.has(sessionID) || (this.#publishing !== undefined && !isConnected);
    return state === "superseded" || (sessionID !== "" && !isOwnSession && sessionID !== originStorage.getItem(closedSessionKey));
  }

  #endCapture() {
    this.#leave();
    this.#capture.close();
  }

  async #join() {
    const controller = (this.#publishing = new AbortController());
    this.#publishError = "";
    this.#lastTickTime = Date.now();
    this.#player.startSound();
    let ownSessionID = "";
    // interruptionTime is 0 while a session is connected. Unlike performance.now, it includes a laptop's sleep.
    let interruptionTime = Date.now();
    let hasConnected = false;
    const publish = async () => {
      // The page shows the state before it sends, since the event stream may reconnect later.
      this.#handleState(await getJSON("/api/state"));
      controller.signal.throwIfAborted();
      if (Date.now() - interruptionTime > maxInterruptionMs) return "You left the meeting, because the speaker program was unreachable. Join again";
      if (hasConnected && this.#lastState.state === "superseded") throw new Error("the link is in use in another place");
      // Two publishers that both reconnect would replace each other forever.
      const currentID = this.#lastState.session_id;
      if (ownSessionID && currentID && currentID !== ownSessionID) return "Another page or encoder has taken over. Join again to replace it";
      ownSessionID = "";
      await publishCapture(this.#capture, this.#meeting.bitrates, controller.signal, (sessionID) => this.#ownSessionIDs.add(sessionID), (sessionID) => {
        ownSessionID = sessionID;
        const period = [interruptionTime - maxDetectionDelayMs, Date.now()].map((time) => new Date(time).toLocaleTimeString());
        if (hasConnected) this.#interruptions.push(period.join(" to "));
        hasConnected = true;
        interruptionTime = 0;
      });
      return "";
    };
    const error = await retry(publish, () => (interruptionTime ||= Date.now()), controller.signal).catch(formatError);
    if (controller.signal.aborted) return;
    this.#publishError = error;
    this.#leave();
  }

  /** A session can survive a sleep, or fail only after it. Browsers run the timers of a page with a live WebRTC track at least once a second. */
  #leaveAfterSleep() {
    const now = Date.now();
    if (this.#publishing && now - this.#lastTickTime > maxInterruptionMs) {
      this.#publishError = `You left the meeting at ${new Date(this.#lastTickTime).toLocaleTimeString()}, because this computer was asleep. Join again`;
      this.#leave();
    }
    this.#lastTickTime = now;
  }

  #leave() {
    if (!this.#publishing) return;
    this.#publishing.abort();
    this.#publishing = undefined;
    this.#capture.setOn("screen", false);
  }

  #showCapture() {
    const track = this.#capture.getVideoTrack();
    const { video } = this.#preview;
    if (!(video.srcObject instanceof MediaStream && video.srcObject.getTracks().includes(track))) video.srcObject = new MediaStream([track]);
    video.classList.toggle("is-mirrored", track === this.#capture.tracks.camera);
    this.#meter.setTrack(this.#capture.tracks.microphone);
    void renderDevices(this.#capture);
    this.#render();
  }

  #render() {
    const hasOtherPublisher = this.#hasOtherPublisher();
    renderControls(this.#capture, hasOtherPublisher);
    const previewName = this.#capture.tracks.screen ? "Your screen" : `${this.#meeting.participant_name} (you)`;
    this.#preview.show(hasOtherPublisher ? "Preview, not what is sent" : previewName, true, false);
    const gapWarning = this.#interruptions.length > 0 ? `This page was disconnected, so the recording lacks all or part of ${this.#interruptions.join(", ")}` : "";
    const warnings = [this.#publishError, gapWarning, ...Object.values(this.#capture.errors)];
    renderState(this.#state, this.#capture.isOn.microphone || hasOtherPublisher, this.#publishing !== undefined, warnings);
    this.#meter.render();
    const joinButton = getElement("join", HTMLButtonElement);
    setText("join", this.#publishing ? "Leave" : "Join the meeting");
    joinButton.classList.toggle("is-primary", !this.#publishing);
    joinButton.disabled = this.#capture.isClosed;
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
  const state = await retry(() => getJSON("/api/state"), () => {});
  document.title = `Speaking in ${meeting.name}`;
  setText("title", meeting.name);
  setVisible("studio", true);
  await new SpeakerPage(meeting, state).run();
}

startPage().catch((error) => {
  setVisible("studio", false);
  setText("failure", formatError(error));
});
