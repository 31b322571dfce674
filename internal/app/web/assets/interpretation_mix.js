// Lowers the speakers' volume while an interpreter is heard. The export's languages.go has the same rule for the replay.

const originalGain = 0.15;
// auth.FirstGuestSpeakerID. A rebroadcast's languages are the replay's, which already have its original at originalGain.
const rebroadcastSpeakerID = 3072;
const rampMs = 300;
// The original returns this long after the interpreter's last word. An interpreter pauses for several seconds to listen.
const silenceTimeoutMs = 5000;
// It returns this long after the last packet of an interpreter who is muted or gone. A silent one sends a packet every 400 ms.
const packetTimeoutMs = 1200;
const samplesPerMs = 48;

/** All times are render times, so the result does not depend on the order in which the decoders deliver. */
export class InterpretationMix {
  #startTime = Infinity;
  #voiceTime = -Infinity;
  #packetTime = -Infinity;

  /**
   * Returns 0 for the speakers' full volume, up to 1 for originalGain.
   * @param {number} time
   */
  getAttenuation(time) {
    const endTime = Math.min(this.#voiceTime + silenceTimeoutMs, this.#packetTime + packetTimeoutMs);
    return Math.min(Math.max(Math.min(time - this.#startTime, endTime - time) / rampMs, 0), 1);
  }

  /** @param {Pick<import("./audio_mixer.js").AudioBlock, "renderTime" | "isSilent">} block An interpreter's. */
  noteInterpreter({ renderTime, isSilent }) {
    // A ramp continues from the present volume.
    this.#startTime = renderTime - (this.getAttenuation(renderTime) === 1 ? 2 : this.getAttenuation(renderTime)) * rampMs;
    this.#packetTime = Math.max(this.#packetTime, renderTime);
    if (!isSilent) this.#voiceTime = Math.max(this.#voiceTime, renderTime);
  }

  /** @param {Pick<import("./audio_mixer.js").AudioBlock, "speakerID" | "renderTime" | "channels">} block A speaker's. Its samples change. */
  attenuateSpeaker({ speakerID, renderTime, channels }) {
    const minGain = speakerID === rebroadcastSpeakerID ? 0 : originalGain;
    const count = channels[0].length;
    const [firstGain, endGain] = [renderTime, renderTime + count / samplesPerMs].map((time) => 1 - (1 - minGain) * this.getAttenuation(time));
    if (firstGain === 1 && endGain === 1) return;
    for (const samples of channels) for (let index = 0; index < count; index++) samples[index] *= firstGain + ((endGain - firstGain) * index) / count;
  }
}
