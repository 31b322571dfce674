// The attendee page. From a server it runs the attendee core itself, and from the agent it plays the agent's mesh.
// Where neither works, it plays from a server by WHEP.

import { describeStart, findAlternativeResponse, formatError, getJSON, linkParameters, postJSON, registerLinkWorker, RequestError, requestMeeting, retry, sleep, token, useLinkWorker } from "./api.js";
import { AttendeeView, showEnd, showSlate } from "./attendee_view.js";
import { selectParticipant } from "./audience_memory.js";
import { AudiencePanel } from "./audience_panel.js";
import { watchMeeting } from "./backup.js";
import { showBranding } from "./branding.js";
import { bindCalendarButton, offerCalendarFile } from "./calendar.js";
import { bindCaptionForm } from "./caption_form.js";
import { showCaptions } from "./captions.js";
import { bindButton, bindCopyButton, getElement, setText, setVisible } from "./dom.js";
import { findMissingFeature } from "./frame_player.js";
import { resendTurns } from "./guest_turns.js";
import { navigateToAgent, openAgent, quotedLink } from "./handoff.js";
import { bindPageLanguage, formatPageLink } from "./languages.js";
import { watchLinkExpiry } from "./link_expiry.js";
import { createLocalNetworkHint, moveToServerIfBlocked } from "./local_network.js";
import { pollMeeting } from "./meeting_poll.js";
import { translate } from "./messages.js";
import { PeerSource } from "./peer_source.js";
import { bindSignInLinks, isFramed, isSignInPopup, openUnframedPage, sendTokenToOpener } from "./portal.js";
import { prefetchPageFiles } from "./prefetch.js";
import { selectRegion, shuffleServers } from "./regions.js";
import { rewindText } from "./rewind_text.js";
import { isRoom, recoverRoomDisplay, startRoomDisplay } from "./room.js";
import { isPhone, labelUploadLimits, restrictStoredSharing, SharingControl } from "./sharing.js";
import { tabStorage } from "./storage.js";
import { Submitter } from "./submitter.js";
import { ServerSource } from "./whep_source.js";

// A guest's unsent media goes to the service worker before this page leads to another, unless the storage takes longer than this.
const turnResendTimeoutMs = 5000;
const turnResend = resendTurns().catch(() => {}); // Blocked storage has no turn.

/**
 * @typedef {object} Meeting The response of /api/meeting.
 * @property {boolean} is_agent
 * @property {string} name
 * @property {string} participant_name
 * @property {string} participant_id
 * @property {string} role
 * @property {string} region The region that the token or the subnet map names, or empty.
 * @property {import("./regions.js").Region[]} regions
 * @property {number} thumbnail_count
 * @property {number} agent_port
 * @property {number} speaker_port
 * @property {number} protocol_version
 * @property {number} [expires_in_ms]
 * @property {boolean} [is_server_only]
 * @property {string} [refusal] Why the token is admitted nowhere else.
 * @property {boolean} [has_ended]
 * @property {boolean} [has_replay]
 * @property {string} [start_time]
 * @property {import("./branding.js").Branding} [branding]
 */

/**
 * @param {Meeting} meeting
 * @param {() => Promise<import("./regions.js").Region>} findRegion
 */
function startText(meeting, findRegion) {
  showCaptions(isRoom);
  if (isRoom) return;
  const submitter = new Submitter(findRegion);
  rewindText.submitter = submitter;
  selectParticipant(meeting.participant_id);
  new AudiencePanel(submitter, meeting.participant_name);
  if (meeting.role === "captioner") bindCaptionForm(submitter);
}

/** @param {Meeting} meeting */
async function watchThroughAgent(meeting) {
  const { AgentSource } = await import("./agent_source.js");
  const tileCount = 1 + meeting.thumbnail_count;
  const select = getElement("upload-limit", HTMLSelectElement);
  const agent = new AgentSource(tileCount, (limit) => {
    if (![...select.options].some((option) => option.value === limit)) select.add(new Option(translate("sharing_limit", { rate: limit }), limit));
    if (document.activeElement !== select) select.value = limit;
    select.hidden = false;
  });
  select.addEventListener("change", () => agent.setUploadLimit(select.value).catch(() => select.blur()));
  const findRegion = () => selectRegion(meeting.regions, meeting.region || (linkParameters.get("region") ?? ""), true);
  // The agent does not know the branding.
  const serverURLs = meeting.regions.flatMap(({ server_urls: urls }) => urls).filter(Boolean);
  void findAlternativeResponse(shuffleServers({ name: "", server_urls: serverURLs }).slice(0, 2), "/api/meeting").then((found) => showBranding(found?.body.branding, found?.serverURL));
  startText(meeting, findRegion);
  return watchMeeting(new AttendeeView(), agent, () => new ServerSource(tileCount, findRegion(), meeting.protocol_version));
}

/**
 * Shows the lobby until the user joins, or the meeting ends, and returns whether they have joined. That click lets the page play sound.
 * @param {Meeting} meeting
 */
async function waitInLobby(meeting) {
  showSlate(meeting.name, translate("lobby_detail", { name: meeting.participant_name }), "waiting");
  offerCalendarFile(meeting.start_time);
  setVisible("join", true);
  if (document.activeElement?.id !== "page-language") getElement("join", HTMLButtonElement).focus();
  const poll = new AbortController();
  const click = new Promise((resolve) => bindButton("join", () => resolve(undefined)));
  const end = await Promise.race([click, pollMeeting(meeting.regions, ({ has_ended: hasEnded }) => hasEnded, poll.signal)]);
  poll.abort();
  setVisible("join", false);
  offerCalendarFile();
  setVisible("sharing-note", false);
  if (end) showEnd();
  else showSlate(translate("connecting"), "", "busy");
  return !end;
}

/**
 * Shows a link to the replay once that is published.
 * @param {Meeting} meeting
 */
async function offerReplay(meeting) {
  if (isRoom) return;
  // An agent neither knows of a replay nor serves it.
  const progress = meeting.has_replay ? undefined : await pollMeeting(meeting.regions, ({ has_replay: hasReplay }) => hasReplay, undefined, meeting.is_agent);
  getElement("replay-link", HTMLAnchorElement).href = formatPageLink(`${meeting.is_agent ? progress?.serverURL : ""}/replay`);
  setVisible("replay-link", true);
}

/**
 * @param {Meeting} meeting
 * @param {Promise<import("./regions.js").Region>} region
 */
async function watchInPage(meeting, region) {
  const tileCount = 1 + meeting.thumbnail_count;
  const missingFeature = findMissingFeature(["WebAssembly"]);
  // These come from moveToServerIfBlocked on another origin. They count once, so that a reload undoes no later choice.
  if (!tabStorage.getItem("joined")) restrictStoredSharing(linkParameters.get("moved_upload_limit"));
  if (linkParameters.has("has_joined")) tabStorage.setItem("joined", "true");
  void moveToServerIfBlocked(region, () => ({ moved_upload_limit: sharing?.getChoice() ?? "", ...(tabStorage.getItem("joined") && { has_joined: "true" }) }));
  const sharing = missingFeature ? undefined : new SharingControl(meeting.regions.flatMap(({ server_urls: urls }) => urls).filter(Boolean), Boolean(meeting.is_server_only));
  bindButton("use-agent", async () => setText("agent-note", await openAgent(meeting, region, sharing)));
  const allowsPeers = () => sharing?.allowsPeers() ?? true;
  const peer = sharing && new PeerSource(tileCount, region);
  // The link of a guest who returns from the speaker page says that they have joined.
  const hasJoined = () => isRoom || linkParameters.has("joined") || Boolean(tabStorage.getItem("joined"));
  const applyChoice = () => {
    if (sharing) peer?.setSharing(sharing.getUploadLimit(), sharing.allowsPeers());
    // The agent always connects to colleagues.
    setVisible("use-agent", !isPhone && !isFramed && allowsPeers());
    setVisible("sharing-note", !missingFeature && allowsPeers() && !hasJoined());
  };
  applyChoice();
  if (sharing) sharing.handleChange = applyChoice;
  if (!hasJoined() && !(await waitInLobby(meeting))) return;
  tabStorage.setItem("joined", "true");
  startText(meeting, () => region);
  const createServerSource = () => Object.assign(new ServerSource(tileCount, region), { reason: missingFeature });
  const view = new AttendeeView(createLocalNetworkHint(region));
  if (!peer) return watchMeeting(view, createServerSource());
  peer.player.startSound();
  await region;
  return watchMeeting(view, peer, createServerSource);
}

/** Has the attendee agent start the speaker program, and moves to its page. */
async function startSpeaking() {
  const region = linkParameters.get("region") ?? "";
  const { origin } = await retry(() => postJSON("/api/speak", { region }), (error) => showSlate(translate("starting_speaker"), formatError(error), "busy"));
  navigateToAgent(`${origin}/`, region);
}

function showOperatorInstructions() {
  showSlate(translate("operator"), translate("operator_detail"));
  bindCopyButton("copy-command", () => `meshrelay recording export ${quotedLink} --out recording`);
  setVisible("command-actions", true);
}

/** Shows the sign-in buttons if this page comes from a server that has sign-in, and reports whether it did. */
async function offerSignIn() {
  const options = await getJSON("/api/options").catch(() => ({}));
  if (options.has_sign_in) bindSignInLinks(options.page_origins ?? []);
  setVisible("sign-in", Boolean(options.has_sign_in));
  return Boolean(options.has_sign_in);
}

/** @param {unknown} error */
function showDelay(error) {
  const problem = error instanceof RequestError ? error.problem : {};
  if (!problem.meeting_title) return showSlate(translate("connecting"), formatError(error), "busy");
  useLinkWorker();
  void prefetchPageFiles();
  document.title = problem.meeting_title;
  setText("title", problem.meeting_title);
  showBranding(problem.branding);
  offerCalendarFile(problem.start_time);
  showSlate(problem.meeting_title, `${describeStart(problem.start_time)} ${translate("start_advice")}`, "waiting");
}

/**
 * @param {string} path
 * @param {Meeting} meeting
 */
function openRolePage(path, meeting) {
  if (isFramed) showSlate(meeting.name);
  openUnframedPage(`${path}#${linkParameters}`, (url) => location.replace(url));
}

async function openReplay() {
  if (isRoom) return showEnd();
  await Promise.race([turnResend, sleep(turnResendTimeoutMs)]);
  location.replace(formatPageLink("/replay"));
}

async function startPage() {
  bindPageLanguage();
  labelUploadLimits();
  bindCalendarButton();
  if (isRoom) startRoomDisplay();
  if (isSignInPopup) sendTokenToOpener((await retry(() => getJSON("/api/options"), showDelay)).page_origins);
  if (!token && (await offerSignIn())) return showSlate(translate("welcome"), translate("welcome_detail"));
  if (!token) return showSlate(translate("no_link"), translate("no_link_detail"));
  if (location.pathname === "/speak") return startSpeaking();
  /** @type {Meeting} */
  const meeting = await retry(requestMeeting, showDelay).finally(() => offerCalendarFile());
  if (meeting.refusal && meeting.role === "attendee") throw new Error(meeting.refusal);
  document.title = meeting.name;
  setText("title", meeting.name);
  showBranding(meeting.branding);
  void watchLinkExpiry(meeting, requestMeeting); // The servers end the session.
  if (meeting.is_agent) return watchThroughAgent(meeting).then(() => offerReplay(meeting));
  registerLinkWorker();
  Object.assign(getElement("console-link", HTMLAnchorElement), { href: `/console#${new URLSearchParams({ token })}`, target: isFramed ? "_blank" : "" });
  setVisible("console-link", meeting.role === "producer" || meeting.role === "operator");
  if (meeting.role === "operator") return showOperatorInstructions();
  if (meeting.role === "moderator") return openRolePage("/console", meeting);
  // A speaker may still have a recording to deliver after the end.
  if (meeting.role === "speaker" || meeting.role === "interpreter") return openRolePage(`/${meeting.role}`, meeting);
  // A producer needs this page's link to the console, which links to the replay.
  if (meeting.has_replay && meeting.role !== "producer") return openReplay();
  if (meeting.has_ended) showEnd();
  else await watchInPage(meeting, selectRegion(meeting.regions, meeting.region));
  return offerReplay(meeting);
}

// A page that enters the back/forward cache has left the meeting.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());

startPage().catch(async (error) => {
  if (error instanceof RequestError && error.problem.has_replay) return openReplay();
  showSlate(translate("cannot_join"), formatError(error));
  if (isRoom) return recoverRoomDisplay();
  if (error instanceof RequestError && error.status === 401) await offerSignIn();
});
