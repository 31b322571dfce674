// Runs before a page's own scripts, and observes what the page decodes.

/** Returns the current time in Unix milliseconds, which is comparable between pages. */
const getTime = () => performance.timeOrigin + performance.now();

/** Returns the amplitude of frequency in samples (Goertzel algorithm). */
function measureAmplitude(samples, sampleRate, frequency) {
  const coefficient = 2 * Math.cos((2 * Math.PI * frequency) / sampleRate);
  let [previous, older] = [0, 0];
  for (const sample of samples) [previous, older] = [sample + coefficient * previous - older, previous];
  return (2 * Math.sqrt(Math.max(previous ** 2 + older ** 2 - coefficient * previous * older, 0))) / samples.length;
}

/** Passes the first channel of each block of a track's decoded samples to handleBlock, with the sample rate and the whole block. */
async function readSamples(track, handleBlock) {
  const reader = new MediaStreamTrackProcessor({ track, maxBufferSize: 200 }).readable.getReader();
  for (let result = await reader.read(); !result.done; result = await reader.read()) {
    const samples = new Float32Array(result.value.numberOfFrames);
    result.value.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
    handleBlock(samples, result.value.sampleRate, result.value);
    result.value.close();
  }
}

const context = new OffscreenCanvas(32, 18).getContext("2d", { willReadFrequently: true });

/** Returns the mean red, green and blue of a part of a video's current frame, and a hash of all of it. */
function samplePicture(video, [x, y, width, height] = [0, 0, 1, 1]) {
  const { videoWidth = video.width, videoHeight = video.height } = video;
  context.drawImage(video, x * videoWidth, y * videoHeight, width * videoWidth, height * videoHeight, 0, 0, 32, 18);
  const color = [0, 0, 0];
  let hash = 0;
  context.getImageData(0, 0, 32, 18).data.forEach((value, index) => {
    if (index % 4 < 3) color[index % 4] += value / (32 * 18);
    hash = (hash * 31 + value) | 0;
  });
  return { color, hash };
}

const observedTracks = new WeakSet();

window.probe = {
  getTime,
  readSamples,
  samplePicture,
  /** The frequencies to detect, and the number of 10 ms blocks that each was heard in. */
  toneBlockCounts: {},
  /** The number of blocks with any sound. */
  soundBlockCount: 0,
  /** The times at which sound started after at least 100 ms of silence. */
  soundOnsets: [],
  /** The times at which the top left corner of the main picture was first displayed white. */
  flashOnsets: [],

  /** Returns a handler for readSamples that passes each onset's delay within its block to handleOnset. */
  detectOnsets(handleOnset) {
    let silentSeconds = 0;
    return (samples, sampleRate) => {
      const index = samples.findIndex((sample) => Math.abs(sample) > 0.05);
      if (index >= 0 && silentSeconds > 0.1) handleOnset((1000 * index) / sampleRate, (1000 * samples.length) / sampleRate);
      silentSeconds = index >= 0 ? 0 : silentSeconds + samples.length / sampleRate;
    };
  },

  watchFlashes(video) {
    let wasWhite = true;
    const handleFrame = (_, { expectedDisplayTime }) => {
      const isWhite = samplePicture(video, [0.01, 0.01, 0.05, 0.05]).color.every((value) => value > 200);
      if (isWhite && !wasWhite) probe.flashOnsets.push(performance.timeOrigin + expectedDisplayTime);
      wasWhite = isWhite;
      video.requestVideoFrameCallback(handleFrame);
    };
    video.requestVideoFrameCallback(handleFrame);
  },

  /** Describes the visible tiles inside the element that selector matches. */
  getTiles(selector) {
    return [...document.querySelectorAll(`${selector} .tile.has-picture:not([hidden])`)].map((tile) => {
      const video = tile.querySelector("video, canvas");
      const width = video.videoWidth ?? video.width;
      return { name: tile.querySelector(".tile-label").textContent, width, ...(width ? samplePicture(video) : {}) };
    });
  },
};

/** Counts the sound of track while isAudible returns true. */
function observeTrack(track, isAudible) {
  observedTracks.add(track);
  const handleOnsets = probe.detectOnsets((offsetMs) => probe.soundOnsets.push(getTime() + offsetMs));
  readSamples(track, (samples, sampleRate) => {
    if (!isAudible()) return;
    handleOnsets(samples, sampleRate);
    const amplitude = Math.sqrt((2 * samples.reduce((sum, sample) => sum + sample * sample, 0)) / samples.length);
    if (amplitude < 0.02) return;
    probe.soundBlockCount++;
    for (const frequency of Object.keys(probe.toneBlockCounts)) {
      if (measureAmplitude(samples, sampleRate, Number(frequency)) > 0.8 * amplitude) probe.toneBlockCounts[frequency]++;
    }
  });
}

// Sound counts only while its element plays it audibly.
setInterval(() => {
  for (const element of document.querySelectorAll("audio")) {
    const [track] = element.srcObject?.getAudioTracks() ?? [];
    if (window.MediaStreamTrackProcessor && track?.readyState === "live" && !observedTracks.has(track)) observeTrack(track, () => !element.paused && !element.muted && element.volume > 0);
  }
}, 100);

// probe.status is the last PeerStatus of the page's core.
window.Worker = class extends Worker {
  constructor(...parameters) {
    super(...parameters);
    this.addEventListener("message", ({ data }) => (probe.status = data.status ?? probe.status));
  }
};

// Web Audio counts where it enters the loudspeakers' node. The output latency comes after that point.
const { connect } = AudioNode.prototype;
AudioNode.prototype.connect = function (destination, ...rest) {
  if (destination instanceof AudioDestinationNode && !window.MediaStreamTrackProcessor) {
    // Firefox and WebKit cannot read a track on this thread.
    const analyser = connect.call(this, new AnalyserNode(this.context, { fftSize: 512 }));
    const samples = new Float32Array(analyser.fftSize);
    setInterval(() => {
      analyser.getFloatTimeDomainData(samples);
      if (samples.some((sample) => Math.abs(sample) > 0.02)) probe.soundBlockCount++;
    }, 10);
  } else if (destination instanceof AudioDestinationNode) {
    const tap = new MediaStreamAudioDestinationNode(this.context);
    connect.call(this, tap);
    probe.audioContext = this.context;
    probe.output = { node: this, tap };
    observeTrack(tap.stream.getAudioTracks()[0], () => true);
  }
  return connect.call(this, destination, ...rest);
};

// Tests read the attendee page's connection details.
addEventListener("DOMContentLoaded", () => document.querySelector("#connection summary")?.click());
