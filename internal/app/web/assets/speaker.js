// The speaker page. From a server it runs the speaker program itself, and from the agent it uses the agent's.

import { AgentProgram } from "./agent_program.js";
import { formatError, linkParameters, requestMeeting, retry, sleep, token } from "./api.js";
import { Capture, deviceSources } from "./capture.js";
import { bindButton, bindCopyButton, getElement, ignoreRepeatedClicks, setText, setVisible } from "./dom.js";
import { FilePlayer } from "./file_player.js";
import { findMissingFeature } from "./frame_player.js";
import { GreenRoom } from "./green_room.js";
import { openAgent, quotedLink } from "./handoff.js";
import { watchLinkExpiry } from "./link_expiry.js";
import { createLocalNetworkHint } from "./local_network.js";
import { PageProgram } from "./page_program.js";
import { selectRegion } from "./regions.js";
import { restrictStoredSharing } from "./sharing.js";
import { startSleepMeter } from "./sleep_meter.js";
import { isReloadWhileJoined, isReloadWhileSharing, maxInterruptionMs, rememberJoined } from "./speaker_return.js";
import { LevelMeter, renderControls, renderDevices, renderState } from "./speaker_view.js";
import { Tile } from "./tile.js";

const renderIntervalMs = 100;
// The page stops this long before its link expires, so that a server that has to be dialed anew still takes the last media.
const uploadDurationMs = 5000;
// Only a guest has one: an attendee who speaks at a producer's invitation.
const attendeeToken = linkParameters.get("attendee_token");
// A producer who plays a file does not expect their own microphone and camera to open.
const isFileOnly = linkParameters.has("file_only");

const readClocks = () => ({ wallTime: Date.now(), pageTime: performance.now() });

function returnToAudience() {
  if (attendeeToken) location.replace(`/#${new URLSearchParams({ token: attendeeToken, joined: "true" })}`);
}

/**
 * @typedef {import("./attendee.js").Meeting & {bitrates: import("./publisher.js").Bitrates, host_url?: string}} Meeting The response of
 *   /api/meeting. host_url is the origin of the attendee agent that runs the program.
 */

/** @typedef {import("./speaker_view.js").SpeakerState} SpeakerState */

/**
 * @typedef {object} Program What sends the speaker's media to the servers, and receives the other speakers'.
 * @property {Tile[]} tiles
 * @property {import("./player.js").Player | import("./frame_player.js").FramePlayer} player
 * @property {(capture: Capture, handleState: (state: SpeakerState | undefined) => void) => Promise<void>} runProgram Runs until it
 *   throws. The state is undefined while the program does not answer.
 * @property {(capture: Capture, signal: AbortSignal) => Promise<string>} publishCapture Publishes until signal aborts, or returns why it has ended.
 * @property {(state: SpeakerState, isJoined: boolean) => boolean} hasOtherSession Reports whether another source publishes through the program.
 * @property {() => boolean} [isCameraStopped] Reports whether the published camera delivers no pictures.
 * @property {() => string[]} listWarnings
 */

class SpeakerPage {
  /** @type {SpeakerState | undefined} */
  #state;
  /** @type {SpeakerState | undefined} The latest state, also while the program does not answer. */
  #lastState;
  /** @type {AbortController | undefined} Set while the user has joined. */
  #publishing;
  #publishError = "";
  /** True from a reload that has ended a screen share until the next share or the leave. */
  #hasLostShare = isReloadWhileSharing;
  #lastTick = readClocks();
  /** @type {(() => Promise<number>) | undefined} The result of startSleepMeter at the last join. */
  #measureSleepMs;
  #meeting;
  #program;
  #capture;
  #preview = new Tile();
  /** The camera beside a shared screen. */
  #inset = new Tile();
  #meter;
  #greenRoom;
  /** @type {FilePlayer | undefined} The agent's page cannot send a file's sound. */
  #filePlayer;
  #getNetworkHint;

  /**
   * @param {Meeting} meeting
   * @param {Program} program
   * @param {() => string} getNetworkHint Names a possible cause while no server is connected.
   */
  constructor(meeting, program, getNetworkHint) {
    this.#getNetworkHint = getNetworkHint;
    this.#meeting = meeting;
    this.#program = program;
    addEventListener("pagehide", () => this.#publishing?.abort());
    this.#capture = new Capture(meeting.participant_name, !meeting.is_agent, meeting.bitrates.main);
    this.#meter = new LevelMeter(this.#capture.sound);
    Object.assign(this.#preview.video, { muted: true, autoplay: true, playsInline: true, id: "preview" });
    Object.assign(this.#inset.video, { muted: true, autoplay: true, playsInline: true });
    this.#inset.element.classList.add("is-inset");
    getElement("preview-stage", HTMLElement).prepend(this.#preview.element, this.#inset.element);
    this.#greenRoom = new GreenRoom(program);
    if (!meeting.is_agent) this.#filePlayer = new FilePlayer(this.#capture);
  }

  /** Runs until the program fails. */
  async run() {
    await this.#program.runProgram(this.#capture, (state) => this.#handleState(state)).finally(() => this.#endCapture());
  }

  /** Ends the capture. Once the servers have its media, a reload ends the reception too, and shows their refusal of the link. */
  async stopBeforeExpiry() {
    this.#endCapture();
    this.#publishError = "Your link has expired, so this page has stopped sending your sound and picture";
    await sleep(uploadDurationMs + 1000); // An expiry is rounded to a second.
    while (this.#lastState?.saved_lag_ms) await sleep(renderIntervalMs);
    location.reload();
  }

  /** Follows the first state, which can forbid any capture. */
  #openStudio() {
    setVisible("loading", false);
    setVisible("studio", true);
    this.#bindControls();
    this.#showCapture();
    setInterval(() => {
      this.#leaveAfterSleep();
      this.#render();
    }, renderIntervalMs);
    if (isFileOnly) this.#capture.keepDevicesOff();
    else void this.#capture.openDevices();
    if (isReloadWhileJoined && !this.#capture.isClosed) void this.#join();
  }

  #bindControls() {
    const capture = this.#capture;
    capture.addEventListener("change", () => {
      this.#program.player.startSound(); // A page that captures may play without a click.
      this.#showCapture();
    });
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
    bindButton("start-sound", () => this.#startSound());
  }

  #startSound() {
    this.#program.player.startSound();
    this.#capture.startSound();
  }

  /** @param {SpeakerState | undefined} state */
  #handleState(state) {
    const previous = this.#lastState;
    // The agent exits after a refusal, whose reason stays on the page.
    if (state || previous?.state !== "refused") this.#state = state;
    if (!state && !previous) setText("loading", `${this.#meeting.is_agent ? "The speaker program does" : "The servers do"} not answer. This page tries again by itself.`);
    if (!state) return;
    this.#leaveAfterSleep();
    this.#lastState = state;
    // Only a click may take the link back, so this page must not reconnect by itself. A program that has just started
    // has no session, and can mistake its own previous start for another.
    if (state.state === "superseded" && previous?.state !== "superseded" && state.session_id) this.#leave();
    if (state.is_stopping) this.#leave();
    if (state.view.phase === "ended" || state.state === "refused") this.#endCapture();
    if ((state.state === "refused" && previous?.state !== "refused") || (state.is_finished && !previous?.is_finished)) returnToAudience();
    if (!previous) this.#openStudio();
    renderControls(this.#capture, this.#hasOtherPublisher(), state.publisher_off_states);
  }

  /** Reports whether another page, an encoder or another computer publishes for this speaker. */
  #hasOtherPublisher() {
    const state = this.#lastState;
    if (!state || state.view.phase === "ended" || state.state === "refused") return false;
    return state.state === "superseded" || this.#program.hasOtherSession(state, this.#publishing !== undefined);
  }

  #endCapture() {
    this.#leave();
    this.#capture.close();
  }

  async #join() {
    const controller = (this.#publishing = new AbortController());
    this.#publishError = "";
    this.#lastTick = readClocks();
    this.#measureSleepMs = startSleepMeter();
    this.#startSound();
    const error = await this.#program.publishCapture(this.#capture, controller.signal).catch(formatError);
    if (controller.signal.aborted) return;
    this.#publishError = error;
    this.#leave();
  }

  /** A session can survive a sleep, or fail only after it. In a hidden tab, a WebRTC track keeps timers running and a worker sends states. */
  #leaveAfterSleep() {
    const [previous, now] = [this.#lastTick, readClocks()];
    this.#lastTick = now;
    if (!this.#publishing || now.wallTime - previous.wallTime <= maxInterruptionMs) return;
    this.#stopPublishing();
    void this.#joinAfterClockStep(previous.wallTime, now.pageTime - previous.pageTime);
  }

  /**
   * Joins again if another clock shows that the wall clock was only set forward.
   * @param {number} leaveTime Unix time of the last tick before the jump.
   * @param {number} tickIntervalMs The jump's length by performance.now.
   */
  async #joinAfterClockStep(leaveTime, tickIntervalMs) {
    const measureSleepMs = this.#measureSleepMs;
    const isClockStep = tickIntervalMs + ((await measureSleepMs?.()) ?? NaN) <= maxInterruptionMs;
    if (measureSleepMs !== this.#measureSleepMs) return; // The user has joined meanwhile.
    if (isClockStep && !this.#capture.isClosed && !this.#lastState?.is_stopping && !this.#hasOtherPublisher()) return this.#join();
    if (!isClockStep) this.#publishError = `You left the meeting at ${new Date(leaveTime).toLocaleTimeString()}, because this computer was asleep. Join again`;
    this.#capture.setOn("screen", false);
  }

  #stopPublishing() {
    this.#publishing?.abort();
    this.#publishing = undefined;
    this.#hasLostShare = false;
    rememberJoined(false, false);
  }

  #leave() {
    if (!this.#publishing) return;
    this.#stopPublishing();
    this.#capture.setOn("screen", false);
  }

  #showCapture() {
    const capture = this.#capture;
    for (const [{ video }, track] of new Map([[this.#preview, capture.getVideoTrack()], [this.#inset, capture.isPresenting ? capture.getCameraTrack() : undefined]])) {
      const shownTrack = video.srcObject instanceof MediaStream ? video.srcObject.getTracks()[0] : undefined;
      if (shownTrack !== track) video.srcObject = track ? new MediaStream([track]) : null;
      video.classList.toggle("is-mirrored", track === capture.tracks.camera);
    }
    void renderDevices(this.#capture);
    this.#render();
  }

  #render() {
    const hasOtherPublisher = this.#hasOtherPublisher();
    renderControls(this.#capture, hasOtherPublisher, this.#lastState?.publisher_off_states);
    const sharedName = this.#capture.isSharingFile ? "file" : "screen";
    const previewName = this.#capture.tracks.screen ? `Your ${sharedName}` : `${this.#meeting.participant_name} (you)`;
    this.#preview.show(hasOtherPublisher ? "Preview, not what is sent" : previewName, true, false);
    this.#inset.show(this.#capture.isPresenting ? "You" : "", true, false);
    this.#hasLostShare &&= !this.#capture.tracks.screen;
    rememberJoined(this.#publishing !== undefined, this.#capture.tracks.screen !== undefined);
    const warnings = [this.#publishError, ...this.#program.listWarnings(), ...Object.values(this.#capture.errors)];
    if (this.#state?.state === "connecting" || this.#state?.state === "reconnecting") warnings.push(this.#getNetworkHint());
    if (this.#hasLostShare && this.#publishing) warnings.push("The reload ended your screen share, so the others no longer see your screen. Select Share screen to go on");
    const isCameraStopped = this.#capture.tracks.camera?.muted || this.#program.isCameraStopped?.();
    if (isCameraStopped) warnings.push("Your camera has stopped, so the others do not see you. Turn it off and on, or select another");
    if (this.#publishing && this.#capture.isSoundBlocked) warnings.push("Select Turn on sound, so that the others can hear you");
    const hasPicture = this.#capture.isOn.screen || (this.#capture.isOn.camera && !isCameraStopped) || hasOtherPublisher;
    renderState(this.#state, this.#capture.isOn.microphone || hasOtherPublisher, this.#publishing !== undefined, warnings, this.#capture.isPresenting ? sharedName : "", hasPicture);
    this.#filePlayer?.render(this.#state, this.#publishing !== undefined);
    this.#meter.render();
    const joinButton = getElement("join", HTMLButtonElement);
    setText("join", this.#publishing ? "Leave" : "Join the meeting");
    joinButton.classList.toggle("is-primary", !this.#publishing);
    joinButton.disabled = this.#capture.isClosed;
    this.#greenRoom.render(this.#state, this.#capture);
    setVisible("start-sound", this.#program.player.isSoundBlocked || this.#capture.isSoundBlocked);
  }
}

/**
 * Shows how an encoder publishes: the agent's WHIP address, or on a server's page the way to the agent.
 * @param {Meeting} meeting
 * @param {Promise<import("./regions.js").Region> | undefined} region Undefined on the agent's page.
 */
function offerEncoder(meeting, region) {
  setVisible(region ? "agent-offer" : "whip-details", true);
  setText("whip-url", `${location.origin}/whip`);
  bindCopyButton("copy-token", () => token);
  if (!region) return;
  bindCopyButton("copy-command", () => `meshrelay speaker ${quotedLink}`);
  bindButton("open-speaker", async () => {
    const button = Object.assign(getElement("open-speaker", HTMLButtonElement), { disabled: true });
    setText("agent-note", "Looking for the meshrelay agent on this computer.");
    const failure = await openAgent(meeting, region);
    if (!failure) return;
    Object.assign(button, { disabled: false }).focus();
    setText("agent-note", `${failure} Install meshrelay, run the command in a terminal, and try again.`);
    setVisible("copy-command", true);
  });
}

async function startPage() {
  if (!token) throw new Error("open the speaker link from your invitation");
  if (attendeeToken) restrictStoredSharing(linkParameters.get("upload_limit"));
  setVisible("leave-stage", attendeeToken !== null);
  bindButton("leave-stage", returnToAudience);
  /** @type {Meeting} */
  const meeting = await retry(requestMeeting, (error) => setText("loading", formatError(error)));
  const expiry = watchLinkExpiry(meeting, requestMeeting, uploadDurationMs);
  if (meeting.role !== "speaker") throw new Error("this page is for speakers. Open the link from your invitation");
  document.title = `Speaking in ${meeting.name}`;
  setText("title", meeting.name);
  getElement("replay-link", HTMLAnchorElement).href = `/replay#${new URLSearchParams({ token: attendeeToken ?? token })}`;
  setVisible("replay-link", meeting.has_replay === true);
  const region = meeting.is_agent ? undefined : selectRegion(meeting.regions, meeting.region);
  if (!attendeeToken) offerEncoder(meeting, region);
  const missingFeature = region && findMissingFeature(["WebAssembly", "AudioEncoder", "VideoEncoder"]);
  if (missingFeature) throw new Error(missingFeature);
  const program = region ? new PageProgram(meeting, await region) : new AgentProgram(meeting);
  const page = new SpeakerPage(meeting, program, createLocalNetworkHint(region));
  // The servers end a guest's turn.
  if (!attendeeToken) void expiry.then(() => page.stopBeforeExpiry());
  await page.run();
}

// A page that enters the back/forward cache has left the meeting.
addEventListener("pageshow", ({ persisted }) => persisted && location.replace(location.href));

startPage().catch((error) => {
  setVisible("loading", false);
  setVisible("studio", false);
  setText("failure", formatError(error));
  getElement("failure", HTMLElement).after(getElement("agent-offer", HTMLElement));
});
