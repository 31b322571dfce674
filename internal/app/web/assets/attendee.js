// The attendee page. From a server it runs the attendee core itself, and from the agent it plays the agent's mesh.
// Where neither works, it plays from a server by WHEP.

import { describeStart, formatError, getJSON, getJSONWithFailover, linkParameters, postJSON, RequestError, retry, token } from "./api.js";
import { AttendeeView, showEnd, showSlate } from "./attendee_view.js";
import { watchMeeting } from "./backup.js";
import { bindButton, bindCopyButton, getElement, setText, setVisible } from "./dom.js";
import { findMissingFeature } from "./frame_player.js";
import { findAgent, listAgentPages, navigateToAgent } from "./handoff.js";
import { PeerSource } from "./peer_source.js";
import { selectRegion } from "./regions.js";
import { isPhone, SharingControl } from "./sharing.js";
import { tabStorage } from "./storage.js";
import { describeVersionMismatch } from "./version.js";
import { ServerSource } from "./whep_source.js";

// A server has verified the token before this is shown, so it has no character that a shell interprets.
const quotedLink = `"${location.origin}/#token=${token}"`;

/**
 * @typedef {object} Meeting The response of /api/meeting.
 * @property {boolean} is_agent
 * @property {string} name
 * @property {string} participant_name
 * @property {string} role
 * @property {string} region The region that the token or the subnet map names, or empty.
 * @property {import("./regions.js").Region[]} regions
 * @property {number} thumbnail_count
 * @property {number} agent_port
 * @property {number} speaker_port
 * @property {number} protocol_version
 * @property {boolean} [is_server_only]
 * @property {string} [refusal] Why the token is admitted nowhere else.
 * @property {boolean} [has_ended]
 */

/** @typedef {(sharing?: SharingControl) => Promise<string>} AgentOpener Moves to the agent's page and returns "", or returns why it cannot. */

/** @param {Meeting} meeting */
async function watchThroughAgent(meeting) {
  const { AgentSource } = await import("./agent_source.js");
  const tileCount = 1 + meeting.thumbnail_count;
  const select = getElement("upload-limit", HTMLSelectElement);
  const agent = new AgentSource(tileCount, (limit) => {
    if (![...select.options].some((option) => option.value === limit)) select.add(new Option(`Sharing: up to ${limit}`, limit));
    if (document.activeElement !== select) select.value = limit;
    select.hidden = false;
  });
  select.addEventListener("change", () => agent.setUploadLimit(select.value).catch(() => select.blur()));
  const createBackup = () => {
    const region = selectRegion(meeting.regions, meeting.region || (linkParameters.get("region") ?? ""), true);
    return new ServerSource(tileCount, region, meeting.protocol_version);
  };
  return watchMeeting(new AttendeeView(), agent, createBackup);
}

/**
 * Shows the lobby until the user joins. That click lets the page play sound.
 * @param {Meeting} meeting
 */
function waitInLobby(meeting) {
  showSlate(meeting.name, `You are joining as ${meeting.participant_name}. Nobody can see or hear you.`);
  setVisible("join", true);
  getElement("join", HTMLButtonElement).focus();
  return new Promise((resolve) => {
    bindButton("join", () => {
      setVisible("join", false);
      setVisible("sharing-note", false);
      showSlate("Connecting", "", true);
      resolve(undefined);
    });
  });
}

/**
 * @param {Meeting} meeting
 * @param {Promise<import("./regions.js").Region>} region
 * @param {AgentOpener} openAgent
 */
async function watchInPage(meeting, region, openAgent) {
  const tileCount = 1 + meeting.thumbnail_count;
  const missingFeature = findMissingFeature(["WebAssembly"]);
  const sharing = missingFeature ? undefined : new SharingControl(meeting.regions.flatMap(({ server_urls: urls }) => urls).filter(Boolean), Boolean(meeting.is_server_only));
  bindButton("use-agent", async () => setText("agent-note", await openAgent(sharing)));
  const allowsPeers = () => sharing?.allowsPeers() ?? true;
  const peer = sharing && new PeerSource(tileCount, region);
  const applyChoice = () => {
    if (sharing) peer?.setSharing(sharing.getUploadLimit(), sharing.allowsPeers());
    // The agent always connects to colleagues.
    setVisible("use-agent", !isPhone && allowsPeers());
    setVisible("sharing-note", !missingFeature && allowsPeers() && !tabStorage.getItem("joined"));
  };
  applyChoice();
  if (sharing) sharing.handleChange = applyChoice;
  if (!tabStorage.getItem("joined")) await waitInLobby(meeting);
  tabStorage.setItem("joined", "true");
  const createServerSource = () => Object.assign(new ServerSource(tileCount, region), { reason: missingFeature });
  if (!peer) return watchMeeting(new AttendeeView(), createServerSource());
  peer.player.startSound();
  await region;
  return watchMeeting(new AttendeeView(), peer, createServerSource);
}

/**
 * @param {Meeting} meeting
 * @param {AgentOpener} openAgent
 */
function showSpeakerInstructions(meeting, openAgent) {
  showSlate("You are a speaker", `You are joining as ${meeting.participant_name}. On the speaker page you check your camera and microphone before anything is sent.`);
  const button = getElement("open-speaker", HTMLButtonElement);
  bindCopyButton("copy-command", () => `meshrelay speaker ${quotedLink}`);
  bindButton("open-speaker", async () => {
    setText("slate-detail", "Looking for the meshrelay agent on this computer.");
    button.disabled = true;
    const failure = await openAgent();
    if (!failure) return;
    button.disabled = false;
    button.focus();
    setText("slate-detail", `${failure} Install meshrelay, run the command in a terminal, and try again.`);
    setVisible("copy-command", true);
  });
  setVisible("copy-command", false);
  setVisible("command-actions", true);
  button.focus();
}

/** Has the attendee agent start the speaker program, and moves to its page. */
async function startSpeaking() {
  const region = linkParameters.get("region") ?? "";
  const { origin } = await retry(() => postJSON("/api/speak", { region }), (error) => showSlate("Starting the speaker program", formatError(error), true));
  navigateToAgent(`${origin}/`, region);
}

function showOperatorInstructions() {
  showSlate("You are an operator", "An operator's link does not play the meeting. It opens the console, and from a terminal it exports recordings and drains servers.");
  bindCopyButton("copy-command", () => `meshrelay recording export ${quotedLink} --out recording`);
  setVisible("open-speaker", false);
  setVisible("command-actions", true);
}

/** Shows the sign-in buttons if this page comes from a server that has sign-in, and reports whether it did. */
async function offerSignIn() {
  const options = await getJSON("/api/options").catch(() => ({}));
  setVisible("sign-in", Boolean(options.has_sign_in));
  return Boolean(options.has_sign_in);
}

/** @param {unknown} error */
function showDelay(error) {
  const problem = error instanceof RequestError ? error.problem : {};
  if (!problem.meeting_title) return showSlate("Connecting", formatError(error), true);
  document.title = problem.meeting_title;
  showSlate(problem.meeting_title, `${describeStart(problem.start_time)} You can leave this page open, or come back with the same link.`);
}

async function startPage() {
  if (!token && (await offerSignIn())) return showSlate("Welcome", "Sign in, or open the personal link from your invitation.");
  if (!token) return showSlate("Open your meeting link", "This page needs the personal link from your invitation.");
  if (location.pathname === "/speak") return startSpeaking();
  /** @type {Meeting} */
  const meeting = (await retry(() => getJSONWithFailover("", "/api/meeting"), showDelay)).body;
  if (meeting.refusal && meeting.role === "attendee") throw new Error(meeting.refusal);
  document.title = meeting.name;
  setText("title", meeting.name);
  if (meeting.is_agent) return watchThroughAgent(meeting);
  getElement("console-link", HTMLAnchorElement).href = `/console#${new URLSearchParams({ token })}`;
  setVisible("console-link", meeting.role === "producer" || meeting.role === "operator");
  if (meeting.role === "operator") return showOperatorInstructions();
  // A speaker may still have a recording to deliver.
  if (meeting.has_ended && meeting.role !== "speaker") return showEnd();
  const region = selectRegion(meeting.regions, meeting.region);
  /** @type {AgentOpener} */
  const openAgent = async (sharing) => {
    const agent = await findAgent(listAgentPages(meeting));
    if (!agent) return "No meshrelay agent runs on this computer.";
    const mismatch = describeVersionMismatch(agent.protocolVersion, meeting.protocol_version);
    const { name } = await region;
    // The choice can change during the search.
    if (!mismatch && (!sharing || sharing.allowsPeers())) navigateToAgent(agent.pageURL, name, sharing?.getChoice());
    return mismatch;
  };
  return meeting.role === "speaker" ? showSpeakerInstructions(meeting, openAgent) : watchInPage(meeting, region, openAgent);
}

// A page that enters the back/forward cache has left the meeting.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

startPage().catch(async (error) => {
  showSlate("You cannot join this meeting", formatError(error));
  if (error instanceof RequestError && error.status === 401) await offerSignIn();
});
