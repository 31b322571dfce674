// The AudioContext and the mixer in it. It replaces both when either has failed.

// A context that may play leaves the state "suspended" within this time.
const audioStartTimeoutMs = 1000;
// Firefox's getter of outputLatency queries the audio device on the main thread, and can deadlock with the audio threads.
const canReadOutputLatency = !navigator.userAgent.includes("Gecko/");
const assumedOutputLatencySeconds = 0.04;
const checkIntervalMs = 500;
// A running context whose clock has not advanced for this many checks has failed.
const maxIdleCheckCount = 6;

export class AudioOutput {
  #connectMixer;
  /** @type {AudioContext | undefined} Undefined from a failure until the next attempt. */
  #context;
  /** @type {GainNode | undefined} Exists once the context has its mixer. */
  #gain;
  #volume = 1;
  /** The time of the last call of startSound. The lobby needs no output device. */
  #startTime = Infinity;
  #hasStartGesture = false;
  #checkTimer = setInterval(() => this.#checkContext(), checkIntervalMs);
  #checkedContextTime = 0;
  #idleCheckCount = 0;
  /** The contexts that have failed since one last rendered. */
  #failureCount = 0;

  /** @param {(port: MessagePort) => void} connectMixer Receives the input of each new mixer. */
  constructor(connectMixer) {
    this.#connectMixer = connectMixer;
    // Without this, an iPhone's ring switch mutes Web Audio.
    Object.assign(/** @type {any} */ (navigator).audioSession ?? {}, { type: "playback" });
    this.#openContext();
  }

  async #openContext() {
    this.#idleCheckCount = 0;
    /** @type {AudioContext | undefined} */
    let context;
    const handleFailure = () => context === this.#context && this.#discardContext();
    try {
      this.#context = context = new AudioContext({ sampleRate: 48_000, latencyHint: "interactive" });
      context.addEventListener("error", handleFailure);
      if (this.#startTime === Infinity) context.suspend().catch(handleFailure);
      const gain = new GainNode(context);
      gain.connect(context.destination);
      await context.audioWorklet.addModule("/assets/audio_mixer.js");
      if (context !== this.#context) return;
      const mixer = new AudioWorkletNode(context, "audio-mixer", { numberOfInputs: 0, outputChannelCount: [2] });
      mixer.onprocessorerror = handleFailure;
      const { port1, port2 } = new MessageChannel();
      mixer.port.postMessage(port1, [port1]);
      this.#gain = gain;
      this.setVolume(this.#volume);
      mixer.connect(gain);
      this.#connectMixer(port2);
    } catch {
      handleFailure();
    }
  }

  #discardContext() {
    this.#context?.close().catch(() => {}); // It is closed already.
    this.#context = this.#gain = undefined;
    this.#checkedContextTime = this.#idleCheckCount = 0;
    this.#failureCount++;
  }

  #checkContext() {
    if (!this.#context) {
      // Each attempt requests the mixer's script, so the attempts slow down.
      if (++this.#idleCheckCount >= Math.min(this.#failureCount, maxIdleCheckCount)) this.#openContext();
      return;
    }
    const { state, currentTime } = this.#context;
    const hasAdvanced = currentTime > this.#checkedContextTime;
    this.#checkedContextTime = currentTime;
    this.#idleCheckCount = state === "running" && !hasAdvanced ? this.#idleCheckCount + 1 : 0;
    if (state === "closed" || this.#idleCheckCount >= maxIdleCheckCount) this.#discardContext();
    else if (hasAdvanced && this.#gain) this.#failureCount = 0;
    else if (state !== "running" && this.#startTime !== Infinity && !this.isAwaitingGesture) this.#resumeContext();
  }

  #resumeContext() {
    this.#context?.resume().catch(() => {}); // isBlocked reports the failure.
  }

  /** Whether the replacement of a failed context has failed too, or the context does not start although it may. */
  get isFailing() {
    const startTimeoutMs = maxIdleCheckCount * checkIntervalMs;
    return this.#failureCount > 1 || (this.#hasStartGesture && this.isBlocked && performance.now() - this.#startTime > startTimeoutMs);
  }

  /** Whether the context does not run although startSound has been called. */
  get isBlocked() {
    const state = this.#context?.state ?? "closed";
    return state !== "running" && state !== "closed" && performance.now() - this.#startTime > audioStartTimeoutMs;
  }

  /** Whether the autoplay policy explains that the context has never run. */
  get isAwaitingGesture() {
    return !this.#hasStartGesture && this.#context?.state === "suspended" && this.#context.currentTime === 0;
  }

  /** Tries to start the sound. In a gesture's handler it succeeds. */
  startSound() {
    this.#startTime = performance.now();
    this.#hasStartGesture ||= Boolean(navigator.userActivation?.isActive);
    this.#resumeContext();
  }

  getLatencyMs() {
    if (!this.#context) return 0;
    const outputLatency = canReadOutputLatency ? (this.#context.outputLatency ?? 0) : assumedOutputLatencySeconds;
    return 1000 * (this.#context.baseLatency + outputLatency);
  }

  /** @param {number} volume 0 to 1. */
  setVolume(volume) {
    this.#volume = volume;
    if (this.#gain) this.#gain.gain.value = volume;
  }

  close() {
    clearInterval(this.#checkTimer);
    this.#discardContext();
    this.#failureCount = 0;
  }
}
