// The console of a producer, an operator or a moderator.

import { guardButtons } from "./click_guard.js";
import { followStreams, getPageURL, showError, startPage } from "./console_api.js";
import { ControlPanel, listAdmittedSpeakers } from "./console_control.js";
import { bindCueForm, renderCueForm } from "./console_cues.js";
import { bindFileButton } from "./console_file.js";
import { LanguagesPanel } from "./console_languages.js";
import { MeetingsPanel } from "./console_meetings.js";
import { ModerationPanel } from "./console_moderation.js";
import { runModeratorConsole } from "./console_moderator.js";
import { MonitorPanel } from "./console_monitor.js";
import { ReplayPanel } from "./console_replay.js";
import { RewindPanel } from "./console_rewind.js";
import { StatisticsPanel } from "./console_statistics.js";
import { getElement, ignoreRepeatedClicks, setPill, setText, setVisible } from "./dom.js";

ignoreRepeatedClicks((button) => button.matches("#question-pages button"));
// The other commands that name a target ask for confirmation.
guardButtons("#speakers button, #languages button, #moderation li button, #sites button.is-small, #toggle-rewind", (label) => showError(`Nothing was sent, since the button moved or changed before your click. It is now “${label}”.`));
await startPage(async (session) => {
  document.title = `${session.title} – console`;
  setText("title", `${session.title} · Console`);
  if (session.role === "moderator") return runModeratorConsole(session);
  const content = getElement("content", HTMLElement);
  const control = new ControlPanel(session);
  const statistics = new StatisticsPanel(control);
  const monitor = new MonitorPanel();
  const replay = new ReplayPanel(session);
  const moderation = new ModerationPanel(session);
  const languages = new LanguagesPanel();
  const rewind = new RewindPanel(session);
  const renderLanguages = () => control.state && languages.render(listAdmittedSpeakers(control.state), control.state.phase === "live", control.canModerate() && control.state.phase !== "ended");
  bindCueForm();
  bindFileButton();
  const showConnected = () => {
    content.hidden = false;
    content.classList.remove("is-stale");
    setVisible("commands", true);
    getElement("reports", HTMLAnchorElement).href = getPageURL("/report");
    setPill("connection", `Connected to ${control.state?.server ?? "a server"}`, "good");
    const isAnyRehearsing = statistics.state?.regions.some((region) => region.servers.some((server) => server.state === "rehearsing"));
    setVisible("stop-rehearsal", Boolean(control.state?.rehearsal || isAnyRehearsing));
  };
  const hasOwnReplay = (/** @type {import("./console_control.js").ControlState} */ state) => (session.rebroadcast_source ? session.link_meeting === session.rebroadcast_source : state.phase === "ended");
  const handlers = {
    "control/events": (/** @type {import("./console_control.js").ControlState} */ state) => {
      if (state.meeting !== session.meeting) return location.assign(getPageURL("/console"));
      control.render(state);
      renderLanguages();
      const speakers = control.canModerate() && state.phase !== "ended" ? listAdmittedSpeakers(state) : [];
      monitor.setState(speakers.length > 0 ? state : undefined);
      renderCueForm(speakers);
      rewind.render(control.canModerate() && state.phase !== "ended" ? state.rewind : undefined, state.phase === "live");
      setVisible("play-file", control.canModerate() && state.phase !== "ended");
      if (session.role === "producer") replay.setMeetings(hasOwnReplay(state) ? [{ name: session.link_meeting, title: session.title }] : []);
      moderation.speakers = speakers;
      moderation.setActive(control.canModerate() && state.phase !== "ended");
      showConnected();
      statistics.renderSites();
    },
    "statistics/events": (/** @type {import("./console_statistics.js").LiveState} */ state) => {
      showConnected();
      statistics.addState(state);
      languages.listenerCounts = state.listener_counts ?? {};
      renderLanguages();
    },
  };
  const meetings = new MeetingsPanel();
  const renderMeetings = (/** @type {import("./console_meetings.js").MeetingList} */ list) => {
    meetings.render(list);
    replay.setMeetings(list.meetings.filter(({ state, source }) => state === "ended" && !source));
  };
  const operatorHandlers = session.role === "operator" && { "meetings/events": renderMeetings };
  try {
    await followStreams({ ...handlers, ...operatorHandlers }, () => {
      content.classList.add("is-stale");
      setPill("connection", "Reconnecting", "warning");
    });
  } finally {
    monitor.setState(undefined);
    moderation.setActive(false);
    for (const id of ["connection", "phase", "notice"]) setVisible(id, false);
  }
});
