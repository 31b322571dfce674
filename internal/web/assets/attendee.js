// The attendee page. A server and the agent both serve it: from a server it leads to the agent or plays
// directly, and from the agent it plays the mesh.

import { formatError, getJSON, isPermanentError, linkParameters, postJSON, RequestError, retry, sleep, streamState, token } from "./api.js";
import { AttendeeView, showSlate } from "./attendee_view.js";
import { bindButton, bindCopyButton, getElement, setText, setVisible } from "./dom.js";
import { findAgent, listAgentPages, navigateToAgent } from "./handoff.js";
import { selectRegion, shuffleServers } from "./regions.js";

// Direct viewers spread their handshakes over this time when the meeting goes live.
const goLiveSpreadMs = 1500;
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
 */

/**
 * @typedef {object} AgentState
 * @property {string} interruption
 * @property {string} upload_limit
 * @property {number} peer_share
 */

/**
 * Follows the state of one server or agent, and plays its media while the meeting is live. It throws
 * when the event stream fails.
 * @param {AttendeeView} view
 * @param {string} baseURL
 */
async function watchSource(view, baseURL) {
  const controller = new AbortController();
  let isPlaying = false;
  /** @type {unknown} */
  let playbackError;
  const play = async (/** @type {number} */ delayMs) => {
    await sleep(delayMs);
    const handleFailure = (/** @type {unknown} */ error) => (view.refusal = error instanceof RequestError ? `${formatError(error)} This page tries again by itself.` : "");
    await retry(() => view.player.play(`${baseURL}/whep`, controller.signal), handleFailure, controller.signal);
  };
  const handleState = (/** @type {{view: import("./attendee_view.js").MeetingView | null, agent?: AgentState}} */ state) => {
    const hasWaited = view.meeting?.phase === "waiting";
    view.meeting = state.view ?? view.meeting;
    view.interruption = formatError(state.agent?.interruption ?? "");
    if (state.agent) renderAgent(state.agent);
    if (state.view?.phase === "ended") controller.abort();
    if (state.view?.phase !== "live" || isPlaying) return;
    isPlaying = true;
    play(hasWaited && !state.agent ? Math.random() * goLiveSpreadMs : 0).catch((error) => {
      playbackError = error;
      controller.abort();
    });
  };
  try {
    await streamState(`${baseURL}/api/events`, handleState, controller.signal);
  } catch (error) {
    if (view.meeting?.phase !== "ended") throw isPermanentError(playbackError) ? playbackError : error;
  } finally {
    controller.abort();
  }
}

/**
 * Watches until the meeting ends, and throws if the viewer is refused for good.
 * @param {Meeting} meeting
 * @param {() => Promise<string>} connect Returns the base URL for the next attempt.
 * @param {string} failureText
 */
async function watchMeeting(meeting, connect, failureText) {
  const view = new AttendeeView(meeting.thumbnail_count);
  try {
    await retry(async () => watchSource(view, await connect()), (error) => (view.interruption = error instanceof RequestError ? formatError(error) : failureText));
  } catch (error) {
    view.close();
    throw error;
  }
}

/** @param {AgentState} agent */
function renderAgent(agent) {
  setText("source", agent.peer_share > 0 ? `${Math.round(100 * agent.peer_share)}% received from colleagues` : "Receiving from a server");
  const select = getElement("upload-limit", HTMLSelectElement);
  if (![...select.options].some((option) => option.value === agent.upload_limit)) select.add(new Option(`Sharing: up to ${agent.upload_limit}`, agent.upload_limit));
  if (document.activeElement !== select) select.value = agent.upload_limit;
  select.hidden = false;
}

/** @param {Meeting} meeting */
function watchThroughAgent(meeting) {
  const select = getElement("upload-limit", HTMLSelectElement);
  select.addEventListener("change", () => postJSON("/api/sharing", { upload_limit: select.value }).catch(() => select.blur()));
  let hasJoined = false;
  const join = async () => {
    await postJSON("/api/join", { region: linkParameters.get("region") ?? "", is_reconnect: hasJoined });
    hasJoined = true;
    return "";
  };
  return watchMeeting(meeting, join, "The meshrelay agent on this computer is not answering.");
}

/**
 * Shows the lobby until the user joins. It resolves only if no agent takes over.
 * @param {Meeting} meeting
 * @param {() => Promise<boolean>} tryAgent
 */
function waitInLobby(meeting, tryAgent) {
  showSlate(meeting.name, `You are joining as ${meeting.participant_name}. Nobody can see or hear you.`);
  setVisible("join", true);
  getElement("join", HTMLButtonElement).focus();
  return new Promise((resolve) => {
    bindButton("join", async () => {
      setVisible("join", false);
      showSlate("Joining", "Looking for the meshrelay agent on this computer.", true);
      if (!(await tryAgent())) resolve(undefined);
    });
  });
}

/**
 * @param {Meeting} meeting
 * @param {Promise<import("./regions.js").Region>} region
 * @param {() => Promise<boolean>} tryAgent
 */
async function watchFromServer(meeting, region, tryAgent) {
  // Phones and tablets have no agent.
  const canHaveAgent = !matchMedia("(hover: none) and (pointer: coarse)").matches;
  if (canHaveAgent && !sessionStorage.getItem("direct")) await waitInLobby(meeting, tryAgent);
  sessionStorage.setItem("direct", "true");
  bindButton("use-agent", async () => (await tryAgent()) || setText("source", "No agent was found on this computer"));
  setVisible("use-agent", canHaveAgent);
  setText("source", `Playing from a server in ${(await region).name}`);
  const urls = shuffleServers(await region);
  let attemptCount = 0;
  await watchMeeting(meeting, async () => urls[attemptCount++ % urls.length], "The connection to the server was lost. This page tries again by itself.");
}

/**
 * @param {Meeting} meeting
 * @param {() => Promise<boolean>} tryAgent
 */
function showSpeakerInstructions(meeting, tryAgent) {
  showSlate("You are a speaker", `You are joining as ${meeting.participant_name}. On the speaker page you check your camera and microphone before anything is sent.`);
  const button = getElement("open-speaker", HTMLButtonElement);
  bindCopyButton("copy-command", () => `meshrelay speaker ${quotedLink}`);
  bindButton("open-speaker", async () => {
    setText("slate-detail", "Looking for the meshrelay agent on this computer.");
    button.disabled = true;
    if (await tryAgent()) return;
    button.disabled = false;
    button.focus();
    setText("slate-detail", "No meshrelay agent runs on this computer. Install meshrelay, run the command in a terminal, and try again.");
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

async function startPage() {
  if (!token && (await offerSignIn())) return showSlate("Welcome", "Sign in, or open the personal link from your invitation.");
  if (!token) return showSlate("Open your meeting link", "This page needs the personal link from your invitation.");
  if (location.pathname === "/speak") return startSpeaking();
  /** @type {Meeting} */
  const meeting = await retry(() => getJSON("/api/meeting"), (error) => showSlate("Connecting", formatError(error), true));
  document.title = meeting.name;
  setText("title", meeting.name);
  if (meeting.is_agent) return watchThroughAgent(meeting);
  getElement("console-link", HTMLAnchorElement).href = `/console#${new URLSearchParams({ token })}`;
  setVisible("console-link", meeting.role === "producer" || meeting.role === "operator");
  if (meeting.role === "operator") return showOperatorInstructions();
  const region = selectRegion(meeting.regions, meeting.region);
  const tryAgent = async () => {
    const pageURL = await findAgent(listAgentPages(meeting));
    if (pageURL) navigateToAgent(pageURL, (await region).name);
    return pageURL !== undefined;
  };
  return meeting.role === "speaker" ? showSpeakerInstructions(meeting, tryAgent) : watchFromServer(meeting, region, tryAgent);
}

startPage().catch(async (error) => {
  showSlate("You cannot join this meeting", formatError(error));
  if (error instanceof RequestError && error.status === 401) await offerSignIn();
});
