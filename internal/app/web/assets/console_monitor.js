// The console's monitor: the programme, and each speaker's picture and sound level.

import { formatError, getJSONWithFailover, retry, selectLinkWorkerServer, sleep, useLinkWorker } from "./api.js";
import { createElement, getElement, setText, setVisible } from "./dom.js";
import { findMissingFeature } from "./frame_player.js";
import { pingServer, selectRegion } from "./regions.js";
import { SpeakerLink } from "./speaker_link.js";
import { findThumbnailIndexes, getSpeakerName } from "./tile.js";
import { setContent, syncChildren } from "./widgets.js";

const meterRangeDecibels = 60;
// A link that is not connected has its region probed at this interval. A worker that has failed is replaced after it.
const probeIntervalMs = 3000;

/**
 * Returns the URL of the first server of regions to answer, or undefined.
 * @param {import("./regions.js").Region[]} regions
 */
function findFirstAnswer(regions) {
  const urls = regions.flatMap((region) => region.server_urls).filter(Boolean);
  return Promise.any(urls.map((url) => pingServer(url).then(() => url))).catch(() => undefined);
}

/**
 * Returns the producer's region if that answers, and otherwise the first one that does.
 * @param {import("./attendee.js").Meeting} meeting
 * @param {string} lostName A region that has just failed to answer, or empty.
 */
async function selectAnsweringRegion({ regions, region: assignedName }, lostName) {
  const assigned = regions.find(({ name }) => name === assignedName && name !== lostName);
  return assigned && (await findFirstAnswer([assigned])) ? assigned : selectRegion(regions, "", true);
}

export class MonitorPanel {
  #mode = getElement("monitor-mode", HTMLSelectElement);
  /** @type {import("./console_control.js").ControlState | undefined} */
  #state;
  /** @type {SpeakerLink | undefined} */
  #link;
  /** The region that the previous link has lost, until the next one starts. */
  #lostRegionName = "";

  constructor() {
    useLinkWorker(); // Only this page's origin may supply the workers' scripts, also after its server has failed.
    this.#mode.addEventListener("change", () => {
      this.setState(this.#state);
      this.#link?.player.startSound();
    });
  }

  /** @param {import("./console_control.js").ControlState | undefined} state Undefined stops and hides the monitor. */
  setState(state) {
    this.#state = state;
    const missingFeature = findMissingFeature(["WebAssembly"]);
    const isOn = state !== undefined && this.#mode.value !== "off" && !missingFeature;
    setVisible("monitor", state !== undefined);
    if (isOn && !this.#link) void this.#runLink((this.#link = new SpeakerLink()));
    if (isOn) return;
    this.#link?.close();
    this.#link = undefined;
    this.#showOnlyNote(missingFeature);
  }

  /** @param {string} note */
  #showOnlyNote(note) {
    setText("monitor-note", note);
    setVisible("monitor-pictures", false);
    for (const tile of document.querySelectorAll("#monitor .tile")) tile.remove();
  }

  /** @param {SpeakerLink} link */
  async #runLink(link) {
    this.#showOnlyNote("Connecting");
    const showError = (/** @type {unknown} */ error) => link === this.#link && this.#showOnlyNote(formatError(error));
    try {
      /** @type {import("./attendee.js").Meeting} */
      const meeting = (await retry(() => getJSONWithFailover("", "/api/meeting"), showError)).body;
      const region = await selectAnsweringRegion(meeting, this.#lostRegionName);
      this.#lostRegionName = "";
      if (this.#mode.value !== "silent" && link === this.#link) link.player.startSound();
      await Promise.race([link.runWorker("/assets/monitor_worker.js", region, (status) => this.#render(link, status), showError), this.#waitForRegionLoss(link, meeting, region)]);
    } catch (error) {
      showError(error);
      if (!link.status) return; // Another attempt would repeat a failure to start.
      await sleep(probeIntervalMs);
    }
    if (link !== this.#link) return;
    link.close();
    this.#link = undefined;
    this.setState(this.#state);
  }

  /**
   * Resolves once link has been replaced, or once it is not connected and only other regions than its own answer.
   * @param {SpeakerLink} link
   * @param {import("./attendee.js").Meeting} meeting
   * @param {import("./regions.js").Region} region
   */
  async #waitForRegionLoss(link, meeting, region) {
    while (link === this.#link) {
      await sleep(probeIntervalMs);
      if (link.status?.state.state === "connected" || (await findFirstAnswer([region]))) continue;
      const serverURL = await findFirstAnswer(meeting.regions.filter((other) => other !== region));
      if (!serverURL) continue;
      this.#lostRegionName = region.name;
      return selectLinkWorkerServer(serverURL);
    }
  }

  /**
   * @param {SpeakerLink} link
   * @param {import("./speaker_core.js").SpeakerCoreStatus} status
   */
  #render({ player, worker }, { state: { state, view }, levels }) {
    const speakers = this.#state?.speakers?.filter((speaker) => speaker.is_present) ?? [];
    const audible = speakers.filter((speaker) => this.#mode.value === "all" || (this.#mode.value === "programme" && speaker.is_on_stage));
    worker?.postMessage({ audibleIDs: audible.map(({ id }) => id) });
    setVisible("monitor-pictures", state === "connected");
    setText("monitor-note", state !== "connected" ? "Connecting" : player.notice || (view.phase === "live" ? "" : "Attendees see none of this yet."));
    const { pictures } = player.getSources();
    const indexes = findThumbnailIndexes(pictures);
    const showTile = (/** @type {Element} */ container, /** @type {number} */ index) => {
      const [tile, previous] = [player.tiles[index], container.querySelector(".tile")];
      if (previous !== tile?.element) previous?.remove();
      if (tile && previous !== tile.element) container.append(tile.element);
      tile?.show(getSpeakerName(view.speaker_names, pictures[index]?.speakerID), true, false);
    };
    showTile(getElement("programme", HTMLElement), 0);
    const createItem = () => createElement("li", "", createElement("div", "monitor-picture", createElement("p", "")), createElement("meter", ""), createElement("span", "muted"));
    syncChildren(getElement("monitor-speakers", HTMLElement), speakers, ({ id }) => String(id), createItem, ({ children: [picture, meter, caption] }, speaker) => {
      const name = speaker.language ? `${speaker.name || speaker.subject} (${speaker.language})` : getSpeakerName(view.speaker_names, speaker.id);
      setContent(picture.children[0], { text: name });
      showTile(picture, indexes.get(speaker.id) ?? -1);
      const level = levels?.find((entry) => entry.speaker === speaker.id)?.level ?? meterRangeDecibels;
      Object.assign(meter, { value: 1 - level / meterRangeDecibels, ariaLabel: `Sound level of ${name}` });
      const details = [speaker.is_on_stage ? "On stage" : "Backstage", speaker.is_on_stage && speaker.is_muted && "Muted", speaker.is_microphone_off && "Microphone off", speaker.has_screen && "Sharing a screen"];
      setContent(caption, { text: details.filter(Boolean).join(" · "), tone: speaker.is_on_stage ? "good" : undefined });
    });
  }
}
