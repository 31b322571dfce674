// Passes video frames to video_worker.js, and polls the state of its tiles.

import { sampleClock } from "./playback_clock.js";

// These count the polls that the worker has not answered. The failure bounds its queue of frames.
const stalledPollCount = 5;
const failedPollCount = 300;

export class VideoPlayback {
  /** @type {import("./video_worker.js").TileState[]} As of the last answered poll or change of a speaker. */
  tiles = [];
  #port;
  #reportFailure;
  #unansweredPollCount = 0;
  #isPageHidden = false;
  /** @type {import("./frame_playback.js").Frame[]} A hidden page sends its frames with the next poll, since each message wakes the worker. */
  #frames = [];

  /**
   * @param {MessagePort} port
   * @param {(error: Error) => void} reportFailure
   * @param {() => void} handleSpeakerChange
   */
  constructor(port, reportFailure, handleSpeakerChange) {
    this.#port = port;
    this.#reportFailure = reportFailure;
    port.onmessage = ({ data: { isAnswer, isPageHidden, tiles } }) => {
      [this.tiles, this.#isPageHidden] = [tiles, isPageHidden];
      if (isAnswer) this.#unansweredPollCount--;
      else handleSpeakerChange();
    };
  }

  /** Whether the active speaker's picture cannot be shown. */
  get isPictureLost() {
    return Boolean(this.tiles[0]?.isPictureLost) || this.#unansweredPollCount >= stalledPollCount;
  }

  /** @param {import("./frame_playback.js").Frame} frame */
  addFrame(frame) {
    this.#frames.push(frame);
    if (!this.#isPageHidden) this.#sendCommand();
  }

  /** @param {import("./video_worker.js").VideoCommand["poll"]} [poll] */
  #sendCommand(poll) {
    this.#port.postMessage({ frames: this.#frames.splice(0), poll, clockSample: sampleClock() });
  }

  /**
   * Call it at regular intervals.
   * @param {import("./video_worker.js").VideoCommand["poll"]} poll
   */
  pollTiles(poll) {
    this.#sendCommand(poll);
    if (++this.#unansweredPollCount === failedPollCount) this.#reportFailure(new Error("this browser's video output does not answer"));
  }
}
