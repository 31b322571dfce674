// Draws the speaker page.

import { formatError, linkParameters } from "./api.js";
import { createElement, getElement, setPill, setText, setVisible } from "./dom.js";
import { getSpeakerName } from "./tile.js";

// The recording normally trails by less than a second.
const savedLagWarningMs = 5000;

/**
 * @typedef {object} SpeakerState A `speakerstate.State`.
 * @property {"connecting" | "connected" | "reconnecting" | "refused" | "superseded"} state
 * @property {import("./attendee_view.js").MeetingView} view
 * @property {boolean} is_on_stage
 * @property {boolean} is_muted Muted by a producer.
 * @property {boolean} is_active
 * @property {boolean} [has_thumbnail]
 * @property {number} [held_speaker] Who keeps the main picture whoever talks, or 0.
 * @property {string} session_id The source's session, or empty.
 * @property {boolean} is_publishing
 * @property {boolean} is_stopping The user is stopping the program.
 * @property {boolean} [is_finished] The meeting has ended for this speaker, and the servers have everything.
 * @property {number} saved_until_ms Unix time, or 0 if unknown.
 * @property {number} saved_lag_ms
 * @property {boolean} [may_lack_media] Media from before saved_until_ms can be lost.
 * @property {string[] | null} warnings
 * @property {{id: number, text: string}[] | null} [cues]
 * @property {Record<string, string>} [text] See speaker_text.js.
 * @property {boolean} [is_standby] Another tab of this browser runs the program, so this one receives no media.
 * @property {OffStates} [publisher_off_states] Those of that tab, while it publishes.
 */

/** @typedef {{microphone: boolean, camera: boolean}} OffStates */

/**
 * @param {SpeakerState | undefined} state
 * @param {boolean} isMicrophoneOn
 * @param {boolean} isJoined This page publishes, or reconnects without a click.
 * @param {boolean} hasPicture Whether a camera or a screen is sent, and not the name card.
 * @returns {[string, "neutral" | "live" | "good" | "warning", string]} The pill's text and tone, and an explanation.
 */
function describeState(state, isMicrophoneOn, isJoined, hasPicture) {
  if (!state) return ["Offline", "warning", "The meshrelay speaker program on this computer is not answering. Start it, or open your link again."];
  if (state.view.phase === "ended" && linkParameters.has("attendee_token")) return ["Ended", "neutral", "Your turn has ended. You return to the audience once it is saved."];
  if (state.view.phase === "ended") return ["Ended", "neutral", "The meeting has ended."];
  if (state.state === "refused") return ["Refused", "warning", "You are not in the meeting. Ask its organizer for help."];
  const onAirNote = state.is_on_stage && state.view.phase === "live" ? "The meeting is live, and joining puts you on air at once." : "";
  if (state.state === "superseded") return ["Joined elsewhere", "warning", `Your link is or was in use in another place. Join to take over. ${onAirNote}`.trim()];
  if (state.state === "connecting") return ["Connecting", "warning", "Connecting to the servers."];
  if (state.state === "reconnecting") return ["Reconnecting", "warning", "Nobody receives you now. What you send is kept for the recording."];
  const seen = hasPicture ? "you" : "your initials";
  const reception = isMicrophoneOn ? (hasPicture ? "see and hear you" : "hear you and see your initials") : `see ${seen}`;
  // Media can be published before the event that reports it arrives.
  if (!state.is_publishing && (isJoined || state.session_id)) return ["Joining", "warning", `Your sound and picture are connecting. Others may already ${reception}.`];
  if (!state.is_publishing) return ["Not joined", "neutral", `Nobody sees or hears you until you join. ${onAirNote || "You then start off air."}`];
  const microphoneNote = isMicrophoneOn ? "" : " Your microphone is off.";
  if (!state.is_on_stage) return ["Backstage", "good", `Only other speakers and producers ${reception}.${microphoneNote} A producer brings you on stage.`];
  if (state.view.phase === "waiting") return ["On stage, not live yet", "good", "Attendees see a waiting slate until the producer goes live."];
  if (state.is_muted) return ["Live", "live", `Attendees do not hear you, because a producer has muted you. They may see ${seen}.`];
  if (!isMicrophoneOn) return ["Live", "live", `Attendees do not hear you, because your microphone is off. They may see ${seen}.`];
  if (state.is_active) return ["Live", "live", `${hasPicture ? "You are" : "Your initials are"} on the attendees' main screen.`];
  if (!state.held_speaker) return ["Live", "live", `Attendees hear you, and see ${seen} on the main screen when you talk.`];
  const heldName = getSpeakerName(state.view.speaker_names, state.held_speaker);
  return ["Live", "live", `Attendees hear you, and ${state.has_thumbnail ? `see ${seen} in a small picture` : "do not see you"}. ${heldName} stays on their main screen.`];
}

/**
 * @param {SpeakerState | undefined} state
 * @param {boolean} isMicrophoneOn
 * @param {boolean} isJoined This page publishes, or reconnects without a click.
 * @param {string[]} pageWarnings
 * @param {"screen" | "file" | ""} [sharedName] What the speaker presents.
 * @param {boolean} [hasPicture]
 */
export function renderState(state, isMicrophoneOn, isJoined, pageWarnings, sharedName, hasPicture = true) {
  const [text, tone, explanation] = describeState(state, isMicrophoneOn, isJoined, hasPicture);
  setPill("phase", text, tone);
  const screenNote = state?.is_active ? ` They see your ${sharedName}, whoever talks.` : ` Your ${sharedName} is still shared, and can be shown at any time.`;
  setText("explanation", explanation + (sharedName && tone === "live" ? screenNote : ""));
  setText("banner", state?.view.banner ?? "");
  setVisible("producer-mute", state?.state === "connected" && state.is_muted && state.is_on_stage);
  renderSavedState(state);
  renderWarnings([...pageWarnings, ...(state?.warnings ?? [])]);
}

/** @param {SpeakerState | undefined} state */
export function renderSavedState(state) {
  if (state?.saved_until_ms) {
    const exception = state.may_lack_media ? ", but a part may be missing" : "";
    setPill("saved", `Saved up to ${new Date(state.saved_until_ms).toLocaleTimeString()}${exception}`, state.saved_lag_ms > savedLagWarningMs ? "warning" : "good");
  } else {
    setPill("saved", state?.is_publishing ? "Not saved yet" : "", "warning");
  }
}

/** @param {string[]} texts The empty ones are omitted. */
export function renderWarnings(texts) {
  const warnings = texts.filter(Boolean).map(formatError);
  const list = getElement("warnings", HTMLElement);
  if (list.textContent !== warnings.join("")) list.replaceChildren(...warnings.map((warning) => createElement("li", "", warning)));
}

/**
 * @param {import("./capture.js").Capture} capture
 * @param {boolean} hasOtherPublisher A source then shows as off only if it is off in otherOffStates too.
 * @param {OffStates} [otherOffStates] They are known only of another tab of this browser.
 */
export function renderControls(capture, hasOtherPublisher, otherOffStates) {
  const isOff = (/** @type {keyof OffStates} */ source) => !capture.isOn[source] && (!hasOtherPublisher || otherOffStates?.[source] === true);
  const pressedStates = {
    mute: isOff("microphone"),
    "camera-off": isOff("camera"),
    share: capture.isOn.screen,
  };
  for (const [id, isPressed] of Object.entries(pressedStates)) {
    Object.assign(getElement(id, HTMLButtonElement), { ariaPressed: String(isPressed), disabled: capture.isClosed });
  }
  setText("share-label", capture.isOn.screen ? "Stop sharing" : "Share screen");
  setVisible("other-publisher", hasOtherPublisher);
}

/**
 * @param {import("./capture.js").Capture} capture
 * @param {("microphone" | "camera")[]} [sources]
 */
export async function renderDevices(capture, sources = ["microphone", "camera"]) {
  const devices = await navigator.mediaDevices.enumerateDevices();
  for (const id of sources) {
    const kind = id === "camera" ? "videoinput" : "audioinput";
    const select = getElement(id, HTMLSelectElement);
    const currentID = capture.getDeviceID(id) ?? select.value;
    const options = devices.filter((device) => device.kind === kind && device.deviceId).map(({ label, deviceId }) => new Option(label || id, deviceId, false, deviceId === currentID));
    select.replaceChildren(...(options.length > 0 ? options : [new Option("None available", "")]));
    // The only remaining device must be selectable too.
    if (options.length > 0 && capture.hasFailed(id)) select.prepend(Object.assign(new Option(`Select a ${id}`, "", true, true), { disabled: true }));
    if (capture.hasFailed(id)) select.selectedIndex = 0;
    select.disabled = options.length === 0 || capture.isClosed;
  }
}

/** Shows the microphone's level. */
export class LevelMeter {
  #analyser;
  #samples = new Float32Array(2048);

  /** @param {AudioNode} sound */
  constructor(sound) {
    this.#analyser = new AnalyserNode(sound.context, { fftSize: this.#samples.length });
    sound.connect(this.#analyser);
  }

  render() {
    const rangeDecibels = 60;
    this.#analyser.getFloatTimeDomainData(this.#samples);
    const peak = this.#samples.reduce((highest, sample) => Math.max(highest, Math.abs(sample)), 0);
    getElement("level", HTMLMeterElement).value = Math.max(0, 1 + (20 * Math.log10(peak)) / rangeDecibels);
  }
}
