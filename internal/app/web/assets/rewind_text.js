// The captions and the speakers' names at a rewound position. They come from the servers, so that later corrections and cuts apply.

import { sleep } from "./api.js";

/** @typedef {{text: string, speaker?: number, start_time_ms: number, end_time_ms: number}} PastCaption */

// The Go constant eventtext.rewindWindow.
const windowMs = 20_000;
const refreshIntervalMs = 4000;
// Captions are shown for this long after their request, so that a cut stops them within 10 s.
const validityMs = 8000;
const minRequestIntervalMs = 500;
const maxSpeakerIDCount = 16;

class RewindText {
  /** @type {import("./submitter.js").Submitter | undefined} */
  submitter;
  /** @type {Map<number, string>} The name is empty if the servers have none. */
  speakerNames = new Map();
  isActive = false;
  /** @type {number | undefined} The Unix time of the position, in milliseconds. */
  #playedTime;
  #language = "";
  /** @type {Set<number>} */
  #unnamedIDs = new Set();
  #result = { language: "", startTime: 0, requestTime: -Infinity, captions: /** @type {PastCaption[]} */ ([]) };
  #isRequesting = false;

  /**
   * Call it several times a second.
   * @param {import("./rewind_control.js").RewindStatus | undefined} status Undefined while the page plays live.
   */
  setStatus(status) {
    this.isActive = status !== undefined;
    this.#playedTime = status?.has_range ? status.position_ms + status.calendar_offset_ms : undefined;
    if (!status) this.speakerNames.clear();
    const { language, startTime, requestTime } = this.#result;
    const offsetMs = Number(this.#playedTime) - startTime;
    const areCaptionsCurrent = language === this.#language && offsetMs >= 0 && offsetMs < windowMs / 2 && Date.now() - requestTime < refreshIntervalMs;
    if (this.#playedTime !== undefined && !this.#isRequesting && (this.#unnamedIDs.size > 0 || (this.#language && !areCaptionsCurrent))) void this.#requestText();
    // listDueCaptions sets it again while captions are on.
    if (!status) this.#language = "";
  }

  async #requestText() {
    this.#isRequesting = true;
    let [request, speakerIDs] = [this.#result, /** @type {number[]} */ ([])];
    const getBody = () => {
      request = { language: this.#language, startTime: this.#playedTime ?? request.startTime, requestTime: Date.now(), captions: [] };
      speakerIDs = [...this.#unnamedIDs].slice(0, maxSpeakerIDCount);
      return { language: request.language, start_time_ms: request.startTime, speaker_ids: speakerIDs };
    };
    try {
      const response = await this.submitter?.submitBody("/api/audience/rewind", getBody, () => {}, AbortSignal.timeout(validityMs));
      this.#result = { ...request, captions: response.captions };
      for (const id of speakerIDs) this.#unnamedIDs.delete(id);
      for (const id of [...speakerIDs, ...Object.keys(response.speaker_names).map(Number)]) this.speakerNames.set(id, response.speaker_names[id] ?? "");
      await sleep(minRequestIntervalMs);
    } catch {
      await sleep(refreshIntervalMs); // The core's status shows a refusal's cause.
    }
    this.#isRequesting = false;
  }

  /**
   * Returns the name of speakerID, "" if it has none, or undefined until a server has answered.
   * @param {number} speakerID
   */
  findSpeakerName(speakerID) {
    if (!this.speakerNames.has(speakerID)) this.#unnamedIDs.add(speakerID);
    return this.speakerNames.get(speakerID);
  }

  /**
   * Returns the captions at the position, in order, and selects language for the next requests.
   * @param {string} language
   */
  listDueCaptions(language) {
    this.#language = language;
    const time = Number(this.#playedTime);
    if (language !== this.#result.language || Date.now() - this.#result.requestTime > validityMs) return [];
    const due = this.#result.captions.filter((caption) => caption.start_time_ms <= time && time < caption.end_time_ms);
    return due.map((caption) => ({ ...caption, key: `${caption.start_time_ms} ${caption.text}` }));
  }
}

export const rewindText = new RewindText();
