// The speaker's microphone, camera and screen. A video file takes the position of the screen.

import { getCameraHeight } from "./camera_height.js";
import { getInitials } from "./dom.js";
import { originStorage, tabStorage } from "./storage.js";

const frameRate = 30;
const soundStartTimeoutMs = 1000;
// A cancelled share cannot be told from a refused one, so its message is shown only this long.
const shareErrorDurationMs = 10_000;
// H.264 level 3.1 would allow only 720p, but every WebRTC decoder accepts 1080p, which keeps text legible.
const screenConstraints = { width: { max: 1920 }, height: { max: 1080 }, frameRate: { max: 15 } };
// The system's sound includes this page's, which has backstage voices. It is shared only where the browser can leave those out.
const screenOptions = {
  video: screenConstraints,
  audio: { restrictOwnAudio: true, echoCancellation: false, noiseSuppression: false, autoGainControl: false },
  systemAudio: "restrictOwnAudio" in (navigator.mediaDevices?.getSupportedConstraints() ?? {}) ? "include" : "exclude",
  selfBrowserSurface: "exclude",
};
// Echo cancellation removes the other speakers' voices, which this page plays, from the microphone.
const microphoneConstraints = { echoCancellation: true, noiseSuppression: true, autoGainControl: true, channelCount: 1 };

/**
 * Returns a video track that shows name, for a speaker whose camera is off.
 * @param {string} name
 */
function createNameCard(name) {
  const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 360 });
  const context = canvas.getContext("2d");
  const draw = () => {
    if (!context) return;
    context.fillStyle = "#1b2230";
    context.fillRect(0, 0, canvas.width, canvas.height);
    context.fillStyle = "#3560d6";
    context.beginPath();
    context.arc(canvas.width / 2, canvas.height / 2, 70, 0, 2 * Math.PI);
    context.fill();
    Object.assign(context, { fillStyle: "#fff", font: "600 54px system-ui, sans-serif", textAlign: "center", textBaseline: "middle" });
    context.fillText(getInitials(name), canvas.width / 2, canvas.height / 2 + 3);
  };
  draw();
  // A canvas yields a frame only when it is drawn on.
  setInterval(draw, 200);
  return canvas.captureStream().getVideoTracks()[0];
}

/** @typedef {"microphone" | "camera" | "screen"} Source */

/**
 * The sources whose device and off state are stored. originStorage has the last choice in any tab, with which a new tab starts.
 * tabStorage has this tab's own, so that another tab can neither turn a source on nor change its device.
 */
export const deviceSources = /** @type {const} */ (["microphone", "camera"]);

/** @param {Source} source */
const getOffKey = (source) => `${source}-off`;
/** The off state of a source whose device was disconnected while it was on. Selecting a device ends it, unless the page was reloaded. */
const disconnectedValue = "disconnected";

/**
 * @param {string} key
 * @param {string} value
 */
function storeChoice(key, value) {
  for (const storage of [originStorage, tabStorage]) storage.setItem(key, value);
}

/**
 * @param {Source} source
 * @param {string | null} deviceID Without it the browser selects a device.
 * @param {boolean} canPresent
 * @param {number} cameraHeight
 */
function requestStream(source, deviceID, canPresent, cameraHeight) {
  const { mediaDevices } = navigator;
  const deviceId = deviceID ? { exact: deviceID } : undefined; // Chromium ignores an ideal one.
  if (source === "screen") return mediaDevices.getDisplayMedia({ ...screenOptions, audio: canPresent && screenOptions.audio });
  const cameraConstraints = { width: { ideal: (cameraHeight * 16) / 9 }, height: { ideal: cameraHeight }, frameRate: { ideal: frameRate, max: frameRate } };
  if (source === "camera") return mediaDevices.getUserMedia({ video: { ...cameraConstraints, deviceId } });
  return mediaDevices.getUserMedia({ audio: { ...microphoneConstraints, deviceId } });
}

/**
 * requestStream that first obtains a missing permission. Without it, Chromium refuses an absent device before any prompt, and
 * lists none to select instead.
 * @type {(...parameters: Parameters<typeof requestStream>) => Promise<MediaStream>}
 */
async function requestPermittedStream(source, deviceID, ...options) {
  try {
    return await requestStream(source, deviceID, ...options);
  } catch (error) {
    if (!(error instanceof DOMException && error.name === "OverconstrainedError")) throw error;
    const kind = source === "camera" ? "videoinput" : "audioinput";
    if ((await navigator.mediaDevices.enumerateDevices()).some((device) => device.kind === kind && device.deviceId)) throw error;
    for (const track of (await requestStream(source, null, ...options)).getTracks()) track.stop();
    return requestStream(source, deviceID, ...options);
  }
}

/**
 * @param {Source} source
 * @param {unknown} error
 */
function describeOpenError(source, error) {
  const name = error instanceof DOMException ? error.name : "";
  if (source === "screen") return "Your screen is not shared. If you did not cancel, allow screen recording for this browser in the system's settings.";
  if (name === "NotAllowedError") return `Allow this page to use the ${source} in the browser's site settings.`;
  if (name === "OverconstrainedError") return `The selected ${source} is not connected. Connect it, or select another.`;
  return name === "NotReadableError" ? `The ${source} does not start. Close other programs that use it.` : `No ${source} is available.`;
}

/**
 * Keeps the tracks in line with isOn, which changes at once, however long a device takes to open. Only setOn and the
 * replacement of a failed device turn a source on. It dispatches "change" whenever isOn, a track or an error changes.
 */
export class Capture extends EventTarget {
  /** @type {Record<Source, boolean>} */
  isOn = { microphone: false, camera: false, screen: false };
  /** @type {Partial<Record<Source, MediaStreamTrack>>} A microphone that is off stays open, with its track disabled. */
  tracks = {};
  /** @type {Partial<Record<Source, string>>} */
  errors = {};
  isClosed = false;
  #audioContext = new AudioContext({ sampleRate: 48_000 });
  /** Carries the sound that is sent. */
  sound = new GainNode(this.#audioContext);
  #fileGate = new GainNode(this.#audioContext, { gain: 0 });
  /** @type {Partial<Record<Source, MediaStreamAudioSourceNode>>} */
  #soundInputs = {};
  #soundStartTime = 0;
  #shareErrorTimer = 0;
  /** @type {Partial<Record<Source, symbol>>} The only pending request of each source whose track will be used. */
  #requests = {};
  nameCard;
  /** @type {MediaStreamTrack | undefined} The picture of the last shared file. */
  #fileTrack;
  #canPresent;
  #cameraHeight;

  /**
   * @param {string} name
   * @param {boolean} canPresent Whether a screen is sent beside the camera and with its sound, and not in place of the camera.
   * @param {number} mainBitrate
   */
  constructor(name, canPresent, mainBitrate) {
    super();
    this.#cameraHeight = getCameraHeight(mainBitrate);
    this.#canPresent = canPresent;
    this.nameCard = createNameCard(name);
    for (const source of deviceSources) {
      const offKey = getOffKey(source);
      for (const key of [source, offKey]) tabStorage.setItem(key, tabStorage.getItem(key) || originStorage.getItem(key) || "");
      this.isOn[source] = !tabStorage.getItem(offKey);
    }
    // Another tab can turn a source off in this one, and never on.
    addEventListener("storage", ({ key, newValue }) => {
      const source = deviceSources.find((candidate) => key === getOffKey(candidate));
      if (!source || !newValue) return;
      tabStorage.setItem(getOffKey(source), newValue);
      this.#turnOff(source);
    });
  }

  get isPresenting() {
    return this.#canPresent && this.tracks.screen !== undefined;
  }

  get isSharingFile() {
    return this.#fileTrack !== undefined && this.tracks.screen === this.#fileTrack;
  }

  /**
   * Plays the sound of video from now on, and sends it while its picture is shared. The element's clock then follows the sound that is
   * sent. The sound of its captured stream would pass a queue, and fall behind the picture at each stall.
   * @param {HTMLVideoElement} video
   */
  connectFile(video) {
    const source = this.#audioContext.createMediaElementSource(video);
    source.connect(this.#audioContext.destination);
    source.connect(this.#fileGate).connect(this.sound);
  }

  /** @param {MediaStreamTrack} track The picture of the element of connectFile, which replaces a shared screen. */
  shareFile(track) {
    if (this.isClosed) return;
    [this.#fileTrack, this.isOn.screen] = [track, true];
    this.#setTrack("screen", track, "");
  }

  getVideoTrack() {
    return this.tracks.screen ?? this.getCameraTrack();
  }

  getCameraTrack() {
    return this.tracks.camera ?? this.nameCard;
  }

  /** @param {Source} source */
  getDeviceID(source) {
    return this.tracks[source]?.getSettings().deviceId ?? (tabStorage.getItem(source) || null);
  }

  /** @param {Source} source */
  hasFailed(source) {
    return Boolean(this.errors[source]) && this.#isIdle(source);
  }

  /** Replaces openDevices. The stored choices stay, and setOn still opens a device. */
  keepDevicesOff() {
    for (const source of deviceSources) this.#turnOff(source);
  }

  /** Opens the microphone, and then the camera unless it is off. */
  async openDevices() {
    await this.#openSource("microphone");
    if (this.isOn.camera && this.#isIdle("camera")) await this.#openSource("camera");
  }

  /**
   * Remembers the device of source, and changes to it. A source that the user has turned off stays off.
   * @param {"microphone" | "camera"} source
   * @param {string} deviceID
   */
  selectDevice(source, deviceID) {
    storeChoice(source, deviceID);
    const offKey = getOffKey(source);
    if (tabStorage.getItem(offKey) === disconnectedValue && this.hasFailed(source)) tabStorage.setItem(offKey, "");
    this.isOn[source] ||= this.hasFailed(source) && !tabStorage.getItem(offKey);
    if (this.isOn[source] || source === "microphone") void this.#openSource(source);
  }

  /**
   * @param {Source} source
   * @param {boolean} isOn
   */
  setOn(source, isOn) {
    if (this.isClosed) return;
    // Other tabs get an event only for a value that differs from the previous one.
    if (source !== "screen") storeChoice(getOffKey(source), isOn ? "" : crypto.randomUUID());
    if (!isOn) return this.#turnOff(source);
    this.isOn[source] = true;
    if (this.#isIdle(source)) void this.#openSource(source);
    this.#applyState();
  }

  /** Whether the autoplay policy keeps the microphone from reaching sound. */
  get isSoundBlocked() {
    return this.#audioContext.state !== "running" && this.tracks.microphone !== undefined && performance.now() - this.#soundStartTime > soundStartTimeoutMs;
  }

  /** Succeeds in a gesture's handler, and usually in a page that captures. */
  startSound() {
    this.#soundStartTime = performance.now();
    void this.#audioContext.resume();
  }

  /** Releases every device for good. */
  close() {
    if (this.isClosed) return;
    this.isClosed = true;
    for (const source of /** @type {const} */ ([...deviceSources, "screen"])) this.#closeSource(source, "");
  }

  /** @param {Source} source */
  #isIdle(source) {
    return !this.tracks[source] && !this.#requests[source];
  }

  /**
   * Opens the device in tabStorage, and never another in its place.
   * @param {Source} source
   * @param {string} [notice] Why that is not the device that the user selected.
   */
  async #openSource(source, notice = "") {
    if (this.isClosed) return;
    if (source === "screen") clearTimeout(this.#shareErrorTimer);
    const request = Symbol(source);
    this.#requests[source] = request;
    const previousID = notice ? undefined : this.tracks[source]?.getSettings().deviceId;
    // Some systems cannot open a second camera or microphone while the first is open.
    this.tracks[source]?.stop();
    try {
      const stream = await requestPermittedStream(source, tabStorage.getItem(source), this.#canPresent, this.#cameraHeight);
      if (this.#requests[source] !== request) return stream.getTracks().forEach((track) => track.stop());
      const [soundTrack] = stream.getAudioTracks();
      const [track = soundTrack] = stream.getVideoTracks();
      if (source === "screen") track.contentHint = "detail";
      // The user has seen this device, so it counts as selected in this tab. The browser's default can change while the source is off.
      else if (!tabStorage.getItem(source)) tabStorage.setItem(source, track.getSettings().deviceId ?? "");
      track.addEventListener("ended", () => this.#handleEnd(source));
      const hasOwnSound = source === "screen" && soundTrack && track.getSettings().displaySurface !== "browser" && !(/** @type {any} */ (soundTrack.getSettings()).restrictOwnAudio);
      if (hasOwnSound) soundTrack.stop();
      this.#setTrack(source, track, hasOwnSound ? "This screen's sound is not shared. Share a browser tab to include sound." : notice, hasOwnSound ? undefined : soundTrack);
    } catch (error) {
      if (this.#requests[source] !== request) return;
      if (source === "screen") this.#shareErrorTimer = setTimeout(() => (this.errors.screen = ""), shareErrorDurationMs);
      if (!previousID) return this.#closeSource(source, describeOpenError(source, error));
      storeChoice(source, previousID);
      await this.#openSource(source, `That ${source} does not start, so the previous one stays in use.`);
    }
  }

  /** @param {Source} source */
  #handleEnd(source) {
    // The source shows as off now, so a reload must not open the browser's next default device.
    if (source !== "screen" && this.isOn[source]) tabStorage.setItem(getOffKey(source), disconnectedValue);
    this.#closeSource(source, source === "screen" ? "" : `The ${source} was disconnected.`);
  }

  /** @param {Source} source */
  #turnOff(source) {
    if (source !== "microphone") return this.#closeSource(source, "");
    this.isOn.microphone = false;
    this.#applyState();
  }

  /**
   * @param {Source} source
   * @param {string} error
   */
  #closeSource(source, error) {
    this.isOn[source] = false;
    this.#setTrack(source, undefined, error);
  }

  /**
   * @param {Source} source
   * @param {MediaStreamTrack | undefined} track
   * @param {string} error
   * @param {MediaStreamTrack} [soundTrack]
   */
  #setTrack(source, track, error, soundTrack) {
    this.tracks[source]?.stop();
    this.tracks[source] = track;
    this.#soundInputs[source]?.disconnect();
    this.#soundInputs[source]?.mediaStream.getTracks()[0].stop();
    this.#soundInputs[source] = soundTrack && this.#audioContext.createMediaStreamSource(new MediaStream([soundTrack]));
    this.#soundInputs[source]?.connect(this.sound);
    if (source === "screen") this.#setOutputDeviceOpen(!soundTrack);
    this.startSound();
    this.errors[source] = error;
    delete this.#requests[source];
    this.#applyState();
  }

  /**
   * The context plays nothing, and uses the output device only as its clock. While this page stalls, Chromium waits for that output
   * and so delays a shared tab's. Its capture then resamples the tab's sound, which is up to 3.4% off pitch for seconds.
   * @param {boolean} isOpen
   */
  #setOutputDeviceOpen(isOpen) {
    const context = /** @type {AudioContext & {setSinkId?: (sinkID: string | {type: "none"}) => Promise<void>}} */ (this.#audioContext);
    context.setSinkId?.(isOpen ? "" : { type: "none" }).catch(() => {}); // The previous clock stays in use.
  }

  #applyState() {
    this.#fileGate.gain.value = this.isSharingFile ? 1 : 0;
    if (this.tracks.microphone) this.tracks.microphone.enabled = this.isOn.microphone;
    this.dispatchEvent(new Event("change"));
  }
}
