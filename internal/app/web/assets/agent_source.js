// The source that plays the mesh of the agent on this computer.

import { AgentPlayer } from "./agent_player.js";
import { formatError, linkParameters, postJSON, RequestError } from "./api.js";
import { getBackupTime } from "./backup.js";
import { findMissingFeature } from "./frame_player.js";
import { formatPercent, translate } from "./messages.js";
import { originStorage, tabStorage } from "./storage.js";
import { createWhepPlayer, EndpointSource } from "./whep_source.js";

const uploadLimitKey = "upload_limit";
const choiceTimeKey = "upload_limit_time_ms";
const appliedLimitKey = "has_applied_upload_limit";

/** @param {string} limit */
function storeUploadLimit(limit) {
  originStorage.setItem(uploadLimitKey, limit);
  originStorage.setItem(choiceTimeKey, String(Date.now()));
}

/** @extends {EndpointSource<AgentPlayer | ReturnType<typeof createWhepPlayer>>} */
export class AgentSource extends EndpointSource {
  /** @type {import("./rewind_control.js").RewindStatus | undefined} */
  rewind;
  #traffic = "";
  /** Keeps the commands in order. */
  #lastRewindRequest = Promise.resolve();
  /** Why the page does not decode the frames itself, or empty. */
  #whepReason;
  #showUploadLimit;
  /** @type {string | undefined} The last argument of setLanguage that the agent has been sent since it last had none. */
  #sentLanguage;

  /**
   * @param {number} tileCount
   * @param {(limit: string) => void} showUploadLimit
   */
  constructor(tileCount, showUploadLimit) {
    const fallBackToWhep = (/** @type {string} */ reason) => {
      this.#whepReason = formatError(reason);
      this.player = createWhepPlayer(tileCount);
    };
    const missingFeature = findMissingFeature();
    super(missingFeature ? createWhepPlayer(tileCount) : new AgentPlayer(tileCount, fallBackToWhep));
    this.#whepReason = missingFeature;
    this.#showUploadLimit = showUploadLimit;
  }

  get description() {
    return this.#traffic && this.#whepReason ? `${translate("source_webrtc", { source: this.#traffic })} ${this.#whepReason}` : this.#traffic;
  }

  /**
   * Sets the agent's limit now, and again when a page of this browser connects to it after a restart.
   * @param {string} limit
   */
  setUploadLimit(limit) {
    storeUploadLimit(limit);
    return postJSON("/api/sharing", { upload_limit: limit });
  }

  get lacksInterpreters() {
    return this.#whepReason !== "";
  }

  /** @param {string} language */
  setLanguage(language) {
    if (language === this.#sentLanguage || !this.meeting) return;
    this.#sentLanguage = language;
    postJSON("/api/language", { language }).catch(() => {}); // The agent's next event shows that it lacks the language.
  }

  /** @param {import("./rewind_control.js").RewindCommand} command */
  sendRewindCommand(command) {
    this.#lastRewindRequest = this.#lastRewindRequest.then(() => postJSON("/api/rewind", command)).catch(() => {}); // The next event shows the state.
  }

  /** @param {AbortSignal} signal */
  async watch(signal) {
    signal.addEventListener("abort", () => this.player instanceof AgentPlayer && this.player.close());
    let hasJoined = false;
    let hasAnswered = false;
    const handleEvent = (/** @type {import("./whep_source.js").StreamEvent} */ { agent }) => {
      if (!agent) return;
      this.rewind = this.#whepReason ? undefined : agent.rewind;
      this.#traffic = agent.peer_share > 0 ? translate("source_peers", { share: formatPercent(agent.peer_share) }) : translate("source_server");
      this.backupTime = agent.interruption ? Math.min(this.backupTime, getBackupTime()) : Infinity;
      this.backupReason = translate("agent_no_server");
      this.#showUploadLimit(agent.upload_limit);
      // A new machine of the agent starts without a language. Another tab's choice of one stays.
      if (this.#sentLanguage && !agent.language) this.#sentLanguage = undefined;
    };
    const attempt = async () => {
      // The link has the choice on the server's page. It counts once, so that a reload undoes no later one.
      const uploadLimit = tabStorage.getItem(appliedLimitKey) ? null : linkParameters.get(uploadLimitKey);
      if (uploadLimit) storeUploadLimit(uploadLimit);
      const limits = { upload_limit: uploadLimit, stored_upload_limit: originStorage.getItem(uploadLimitKey), stored_time_ms: Number(originStorage.getItem(choiceTimeKey)) };
      hasAnswered = false;
      await postJSON("/api/join", { region: linkParameters.get("region") ?? "", is_reconnect: hasJoined, ...limits });
      tabStorage.setItem(appliedLimitKey, "true");
      hasJoined = hasAnswered = true;
      await this.watchEndpoint("", handleEvent, signal);
    };
    const handleFailure = (/** @type {unknown} */ error) => {
      this.interruption = error instanceof RequestError ? formatError(error) : translate(hasAnswered ? "agent_no_media" : "agent_silent");
      this.rewind = undefined;
      this.backupTime = 0;
      this.backupReason = this.interruption;
    };
    await this.repeatAttempt(attempt, handleFailure, signal);
  }
}
