// The speaker page's card that previews a video file, and plays it in the meeting in place of a shared screen.

import { bindButton, formatPosition, getElement, setText, setVisible } from "./dom.js";

const formatAdvice = "Convert it to MP4 with H.264 and AAC.";

export class FilePlayer {
  #video = /** @type {HTMLVideoElement & {captureStream?: () => MediaStream}} */ (getElement("file-preview", HTMLVideoElement));
  #input = getElement("file-input", HTMLInputElement);
  #capture;
  #name = "";
  #problem = "";
  #wasShared = false;
  #isConnected = false;

  /** @param {import("./capture.js").Capture} capture */
  constructor(capture) {
    this.#capture = capture;
    const video = this.#video;
    setVisible("select-file", true);
    bindButton("select-file", () => this.#input.click());
    this.#input.addEventListener("change", () => this.#openFile(this.#input.files?.[0]));
    video.addEventListener("error", () => this.#closeFile(`This browser cannot play “${this.#name}”. ${formatAdvice}`));
    // A browser plays the sound alone if it lacks the picture's codec.
    video.addEventListener("loadeddata", () => video.videoWidth || this.#closeFile(`“${this.#name}” has no picture that this browser can play. ${formatAdvice}`));
    video.addEventListener("play", () => capture.startSound());
    video.addEventListener("ended", () => this.#stopSharing());
    bindButton("share-file", () => (capture.isSharingFile ? this.#stopSharing() : this.#startSharing()));
    bindButton("pause-file", () => (video.paused ? this.#play() : video.pause()));
    bindButton("close-file", () => this.#closeFile(""));
    // Leaving, the meeting's end and a shared screen also end the share.
    capture.addEventListener("change", () => {
      if (this.#wasShared && !capture.isSharingFile) video.pause();
      this.#wasShared = capture.isSharingFile;
    });
  }

  /** @param {File | undefined} file It is undefined if the user has cancelled. */
  #openFile(file) {
    if (!file) return;
    this.#closeFile(this.#video.captureStream ? "" : "This browser cannot send a video file. Use Chrome, Edge or Firefox.");
    if (this.#problem) return;
    if (!this.#isConnected) this.#capture.connectFile(this.#video);
    [this.#name, this.#isConnected] = [file.name, true];
    this.#video.src = URL.createObjectURL(file);
    setVisible("file-card", true);
    this.#video.focus();
  }

  /** @param {string} problem */
  #closeFile(problem) {
    this.#stopSharing();
    URL.revokeObjectURL(this.#video.src);
    this.#video.removeAttribute("src");
    this.#video.load();
    [this.#name, this.#problem, this.#input.value] = ["", problem, ""];
  }

  #play() {
    this.#video.play().catch(() => {}); // The error event reports a failure, and a pause is none.
  }

  #startSharing() {
    this.#play();
    const stream = this.#video.captureStream?.();
    if (!stream) return;
    const [[track], soundTracks] = [stream.getVideoTracks(), stream.getAudioTracks()];
    this.#problem = soundTracks.length > 0 ? "" : "This file has no sound that this browser can play, so the others get only its picture.";
    for (const soundTrack of soundTracks) soundTrack.stop();
    if (track) this.#capture.shareFile(track);
  }

  #stopSharing() {
    if (this.#capture.isSharingFile) this.#capture.setOn("screen", false);
  }

  /**
   * @param {import("./speaker_view.js").SpeakerState | undefined} state
   * @param {boolean} isJoined
   */
  render(state, isJoined) {
    const [{ duration, currentTime, paused, readyState, muted, volume }, isShared] = [this.#video, this.#capture.isSharingFile];
    setVisible("file-card", this.#name !== "");
    setText("file-problem", this.#problem);
    setText("file-name", this.#name);
    // A browser's own recording can lack its duration.
    setText("file-time", Number.isFinite(duration) ? `${formatPosition(Math.ceil(Math.max(duration - currentTime, 0)))} left` : "Length unknown");
    setText("pause-file", paused ? "Play" : "Pause");
    setText("share-file", isShared ? "Stop sharing" : "Play in the meeting");
    getElement("share-file", HTMLButtonElement).disabled = !isShared && (!isJoined || readyState < HTMLMediaElement.HAVE_METADATA);
    getElement("select-file", HTMLButtonElement).disabled = this.#capture.isClosed;
    const isOnAir = state?.state === "connected" && state.is_on_stage && state.view.phase === "live";
    const silenceCause = state?.is_muted ? "a producer has muted you" : muted || volume === 0 ? "its player is muted" : "";
    const onAirNote = `${state?.is_active ? "Attendees see it" : "It is not on the attendees' main screen"}.${silenceCause && ` They do not hear it, because ${silenceCause}.`}`;
    const previewNote = isJoined ? "This preview is only for you." : "This preview is only for you. Join the meeting to play it there.";
    setText("file-state", !isShared ? previewNote : isOnAir ? onAirNote : "Attendees do not get it, because you are not on air.");
  }
}
