// The speaker's microphone, camera and screen.

import { getInitials } from "./dom.js";

const frameRate = 30;
const cameraConstraints = { width: { ideal: 1280 }, height: { ideal: 720 }, frameRate: { ideal: frameRate, max: frameRate } };
// H.264 level 3.1 would allow only 720p, but every WebRTC decoder accepts 1080p, which keeps text legible.
const screenConstraints = { width: { max: 1920 }, height: { max: 1080 }, frameRate: { max: 15 } };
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

/** Dispatches "change" whenever a track, the mute state or an error changes. */
export class Capture extends EventTarget {
  /** @type {Partial<Record<"microphone" | "camera" | "screen", MediaStreamTrack>>} */
  tracks = {};
  /** @type {Partial<Record<"microphone" | "camera" | "screen", string>>} */
  errors = {};
  isMuted = false;
  #nameCard;

  /** @param {string} name */
  constructor(name) {
    super();
    this.#nameCard = createNameCard(name);
  }

  getVideoTrack() {
    return this.tracks.screen ?? this.tracks.camera ?? this.#nameCard;
  }

  /**
   * Opens a source. A device selection is remembered for the next time.
   * @param {"microphone" | "camera" | "screen"} source
   * @param {string} [selectedID]
   */
  async openSource(source, selectedID) {
    if (selectedID) localStorage.setItem(source, selectedID);
    const deviceId = selectedID ? { exact: selectedID } : (localStorage.getItem(source) ?? undefined);
    // Some systems cannot open a second camera or microphone while the first is open.
    this.tracks[source]?.stop();
    try {
      const stream = await (source === "screen"
        ? navigator.mediaDevices.getDisplayMedia({ video: screenConstraints })
        : navigator.mediaDevices.getUserMedia(source === "camera" ? { video: { ...cameraConstraints, deviceId } } : { audio: { ...microphoneConstraints, deviceId } }));
      const [track] = stream.getTracks();
      if (source === "screen") track.contentHint = "detail";
      track.addEventListener("ended", () => this.#setTrack(source, undefined, source === "screen" ? "" : `The ${source} was disconnected.`));
      this.#setTrack(source, track, "");
    } catch (error) {
      const isDenied = error instanceof DOMException && error.name === "NotAllowedError";
      const message = isDenied ? `Allow this page to use the ${source} in the browser's site settings.` : `No ${source} is available.`;
      this.#setTrack(source, undefined, isDenied && source === "screen" ? "" : message);
    }
  }

  /** @param {"camera" | "screen"} source */
  async toggleSource(source) {
    if (this.tracks[source]) this.#setTrack(source, undefined, "");
    else await this.openSource(source);
  }

  async toggleMute() {
    if (!this.tracks.microphone) {
      this.isMuted = false;
      return this.openSource("microphone");
    }
    this.isMuted = !this.isMuted;
    this.#setTrack("microphone", this.tracks.microphone, "");
  }

  /**
   * @param {"microphone" | "camera" | "screen"} source
   * @param {MediaStreamTrack | undefined} track
   * @param {string} error
   */
  #setTrack(source, track, error) {
    if (this.tracks[source] !== track) this.tracks[source]?.stop();
    this.tracks[source] = track;
    this.errors[source] = error;
    if (this.tracks.microphone) this.tracks.microphone.enabled = !this.isMuted;
    this.dispatchEvent(new Event("change"));
  }
}
