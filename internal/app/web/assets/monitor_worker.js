// The worker of a producer's monitor. With a producer's token, the speaker core only receives.

import { FramePlayback } from "./frame_playback.js";
import { runSpeakerWorker, startSpeakerCore } from "./speaker_core.js";

const statusIntervalMs = 100;

runSpeakerWorker((/** @type {Pick<import("./speaker_worker.js").SpeakerStart, "config" | "token" | "tileCount" | "playback">} */ { config, token, tileCount, playback: input }) => {
  const playback = new FramePlayback(input, () => {}, () => {}); // Its notice reports a failing decoder.
  /** @type {number[]} */
  let audibleIDs = [];
  const core = startSpeakerCore({
    config, token, tileCount,
    onFrame: (frame) => (frame.kind !== "audio" || audibleIDs.includes(frame.speakerId)) && playback.addFrame(frame),
  });
  setInterval(() => postMessage({ speakerStatus: JSON.parse(core.getStatus()) }), statusIntervalMs);
  return (/** @type {{config?: string, audibleIDs?: number[]}} */ command) => {
    if (command.config) core.setConfig(command.config);
    audibleIDs = command.audibleIDs ?? audibleIDs;
  };
});
