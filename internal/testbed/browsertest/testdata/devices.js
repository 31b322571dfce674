// Replaces the camera, microphone and screen with generated signals that tell speakers apart. The test
// defines `devices` as {color, frequency, frameIntervalMs} before this script. After timecode.js, the signals carry its time codes.

// While devices.isTalking, a tone sounds for 700 ms of each second and the picture's corner is white.
const periodSeconds = 1;
const toneSeconds = 0.7;
devices.isTalking = false;
devices.soundOnsets = [];
devices.flashOnsets = [];
let isSounding = () => false;

function createMicrophone() {
  const context = new AudioContext({ sampleRate: 48000 });
  const gain = new GainNode(context, { gain: 0 });
  const destination = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
  const oscillator = new OscillatorNode(context, { frequency: devices.frequency });
  oscillator.connect(gain).connect(destination);
  oscillator.start();
  let nextStart = 0;
  setInterval(() => {
    if (!devices.isTalking || context.currentTime < nextStart - 0.2) return;
    nextStart = Math.max(nextStart, context.currentTime + 0.05);
    gain.gain.setValueAtTime(0.3, nextStart).setValueAtTime(0, nextStart + toneSeconds);
    nextStart += periodSeconds;
  }, 50);
  isSounding = () => gain.gain.value > 0;
  // A block is delivered when its last sample has been captured.
  const handleOnset = (offsetMs, blockMs) => devices.soundOnsets.push(probe.getTime() - blockMs + offsetMs);
  probe.readSamples(destination.stream.getAudioTracks()[0].clone(), probe.detectOnsets(handleOnset));
  return destination.stream;
}

function createSweep() {
  const context = new AudioContext({ sampleRate: 48000 });
  const buffer = new AudioBuffer({ length: context.sampleRate, sampleRate: context.sampleRate });
  buffer.getChannelData(0).forEach((_, index, samples) => {
    const seconds = index / context.sampleRate;
    samples[index] = 0.3 * Math.sin(2 * Math.PI * seconds * (timecode.startHz + 500 * timecode.hzPerMs * seconds));
  });
  const source = new AudioBufferSourceNode(context, { buffer, loop: true });
  const { stream } = source.connect(new MediaStreamAudioDestinationNode(context, { channelCount: 1 }));
  source.start();
  timecode.watchMicrophone(stream.getAudioTracks()[0].clone());
  return stream;
}

let frameNumber = 0;

function drawFrameNumber(context) {
  const { barCount, barWidth, barY } = timecode;
  for (let bit = 0; bit < barCount; bit++) {
    context.fillStyle = (frameNumber >> bit) & 1 ? "#fff" : "#000";
    context.fillRect(bit * barWidth, barY - barWidth / 2, barWidth, barWidth);
  }
  timecode.frames.push([frameNumber++, probe.getTime(), 0]);
}

function createPicture(width, height, draw, intervalMs) {
  const canvas = Object.assign(document.createElement("canvas"), { width, height });
  const context = canvas.getContext("2d");
  draw(context);
  if (intervalMs) setInterval(() => draw(context), intervalMs);
  else setTimeout(() => draw(context), 500);
  return canvas.captureStream();
}

function createCamera() {
  let wasWhite = false;
  const scale = devices.cameraScale ?? 1;
  const draw = (context) => {
    if (devices.isCameraStopped) return;
    context.setTransform(scale, 0, 0, scale, 0, 0);
    context.fillStyle = devices.color;
    context.fillRect(0, 0, 640, 360);
    context.fillStyle = "#000";
    context.fillRect((performance.now() / 10) % 600, 160, 40, 40);
    // Noise makes the encoder use its whole bit rate.
    for (let index = 0; devices.hasNoise && index < (devices.noiseDotCount ?? 400); index++) {
      context.fillStyle = index % 2 ? "#000" : "#fff";
      context.fillRect(Math.random() * 636, 240 + Math.random() * 116, 4, 4);
    }
    const isWhite = isSounding();
    context.fillStyle = isWhite ? "#fff" : "#000";
    context.fillRect(0, 0, 48, 28);
    if (isWhite && !wasWhite) devices.flashOnsets.push(probe.getTime());
    wasWhite = isWhite;
    if (window.timecode) drawFrameNumber(context);
  };
  return createPicture(640 * scale, 360 * scale, draw, devices.frameIntervalMs);
}

// The screen is a yellow slide that is drawn and then never changes.
function createScreen() {
  return createPicture(1280, 720, (context) => {
    context.fillStyle = "#f0e020";
    context.fillRect(0, 0, 1280, 720);
    context.fillStyle = "#000";
    context.font = "64px sans-serif";
    context.fillText("Quarterly results", 120, 200);
  });
}

if (navigator.mediaDevices) {
  const createSound = window.timecode ? createSweep : createMicrophone;
  navigator.mediaDevices.getUserMedia = async (constraints) => (constraints.audio ? createSound() : createCamera());
  navigator.mediaDevices.getDisplayMedia = async () => createScreen();
}
