// The speaker program in the agent on this computer. The page publishes to it by WHIP, and plays from it by WHEP.

import { getJSON, linkParameters, postJSON, retry, streamState } from "./api.js";
import { Player } from "./player.js";
import { probeLoopback, publishCapture } from "./publisher.js";
import { maxInterruptionMs } from "./speaker_return.js";
import { originStorage } from "./storage.js";
import { Tile } from "./tile.js";

// ICE reports a lost path about 7 s after its last packet.
const maxDetectionDelayMs = 8000;
// The key of the last WHIP session of an unloaded page. It sends nothing, although the program can still report it.
const closedSessionKey = "closed-session";

export class AgentProgram {
  #meeting;
  /** @type {Set<string>} The WHIP sessions that this page has created. */
  #ownSessionIDs = new Set();
  /** @type {string[]} The periods in which the user had joined and the program received nothing. */
  #interruptions = [];
  /** @type {(state: import("./speaker_view.js").SpeakerState) => void} */
  #handleState = () => {};

  /** @param {import("./speaker.js").Meeting} meeting */
  constructor(meeting) {
    this.#meeting = meeting;
    this.tiles = Array.from({ length: 1 + meeting.thumbnail_count }, () => new Tile());
    this.player = new Player(this.tiles.map(({ video }) => video));
    addEventListener("pagehide", () => {
      const sessionID = [...this.#ownSessionIDs].at(-1);
      if (sessionID) originStorage.setItem(closedSessionKey, sessionID);
    });
  }

  /** @type {import("./speaker.js").Program["runProgram"]} */
  async runProgram(capture, handleState) {
    this.#handleState = handleState;
    probeLoopback();
    await Promise.all([
      retry(() => this.player.play("/whep", new AbortController().signal), () => {}),
      retry(() => streamState("/api/events", handleState), () => {
        handleState(undefined);
        if (!capture.isClosed) this.#restartHostedProgram();
      }),
    ]);
  }

  #restartHostedProgram() {
    const { host_url: hostURL } = this.#meeting;
    // The next failure of the event stream repeats a failed request.
    if (hostURL) postJSON(`${hostURL}/api/speak`, { region: linkParameters.get("region") ?? "" }).catch(() => {});
  }

  /** @type {import("./speaker.js").Program["publishCapture"]} */
  publishCapture(capture, signal) {
    let ownSessionID = "";
    // interruptionTime is 0 while a session is connected. Unlike performance.now, it includes a laptop's sleep.
    let interruptionTime = Date.now();
    let hasConnected = false;
    // Reports go in order. The next session repeats one that fails.
    let lastReport = Promise.resolve();
    const reportMicrophone = () => {
      lastReport = lastReport.then(() => postJSON("/api/microphone", { muted_session_id: capture.isOn.microphone ? "" : ownSessionID })).catch(() => {});
    };
    capture.addEventListener("change", reportMicrophone, { signal });
    const runSession = async () => {
      // The page shows the state before it sends, since the event stream may reconnect later.
      const state = await getJSON("/api/state");
      this.#handleState(state);
      signal.throwIfAborted();
      if (Date.now() - interruptionTime > maxInterruptionMs) return "You left the meeting, because the speaker program was unreachable. Join again";
      if (hasConnected && state.state === "superseded") throw new Error("the link is in use in another place");
      // Two publishers that both reconnect would replace each other forever.
      if (ownSessionID && state.session_id && state.session_id !== ownSessionID) return "Another page or encoder has taken over. Join again to replace it";
      ownSessionID = "";
      await publishCapture(capture, this.#meeting.bitrates, signal, (sessionID) => this.#ownSessionIDs.add(sessionID), (sessionID) => {
        ownSessionID = sessionID;
        reportMicrophone();
        const period = [interruptionTime - maxDetectionDelayMs, Date.now()].map((time) => new Date(time).toLocaleTimeString());
        if (hasConnected) this.#interruptions.push(period.join(" to "));
        hasConnected = true;
        interruptionTime = 0;
      });
      return "";
    };
    return retry(runSession, () => (interruptionTime ||= Date.now()), signal);
  }

  /** @type {import("./speaker.js").Program["hasOtherSession"]} */
  hasOtherSession({ session_id: sessionID, is_publishing: isConnected }, isJoined) {
    // While this page joins, a session that is not connected yet is its own.
    const isOwnSession = this.#ownSessionIDs.has(sessionID) || (isJoined && !isConnected);
    return sessionID !== "" && !isOwnSession && sessionID !== originStorage.getItem(closedSessionKey);
  }

  listWarnings() {
    return this.#interruptions.length > 0 ? [`This page was disconnected, so the recording lacks all or part of ${this.#interruptions.join(", ")}`] : [];
  }
}
