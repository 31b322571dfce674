// Drives the page's audio modules without real time.

const blockFrameCount = 960;

/** Returns the mixer with the worklet's scope replaced. render(ms) returns the left channel's next samples, and advances the wall clock. */
async function createMixer() {
  const port = {};
  const workerPort = { postMessage() {} };
  let frameCount = 0;
  Object.assign(window, { sampleRate: 48000, AudioWorkletProcessor: class { port = port; } });
  const Mixer = await new Promise((resolve) => {
    window.registerProcessor = (_, type) => resolve(type);
    import(`/assets/audio_mixer.js?${Math.random()}`);
  });
  let wallTime = 0;
  Date.now = () => Math.floor(wallTime);
  const mixer = new Mixer();
  port.onmessage({ data: workerPort });
  return {
    advanceWallClock: (durationMs) => (wallTime += durationMs),
    addBlock(speakerID, value, sendTime, renderTime, ageMs = 0) {
      const channels = [0, 1].map(() => new Float32Array(blockFrameCount).fill(value));
      workerPort.onmessage({ data: [{ speakerID, frameID: ++frameCount, channels, isSilent: false, sendTime, renderTime, wallTime: Date.now() - ageMs }] });
    },
    render(durationMs, isBurst = false) {
      return Array.from({ length: (durationMs * 48) / 64 }, () => {
        const output = [new Float32Array(64), new Float32Array(64)];
        mixer.process([], [output]);
        if (!isBurst) wallTime += 64 / 48;
        return [...output[0]];
      }).flat();
    },
  };
}

/** Returns 20 ms Opus packets of a tone. */
async function encodeTone(packetCount, bitrate) {
  const packets = [];
  const output = (chunk) => chunk.copyTo((packets[packets.length] = new Uint8Array(chunk.byteLength)));
  const encoder = new AudioEncoder({ output, error: reportError });
  encoder.configure({ codec: "opus", sampleRate: 48000, numberOfChannels: 1, bitrate });
  const data = Float32Array.from({ length: packetCount * blockFrameCount }, (_, index) => 0.3 * Math.sin(index / 10));
  encoder.encode(new AudioData({ format: "f32", sampleRate: 48000, numberOfChannels: 1, numberOfFrames: data.length, timestamp: 0, data }));
  await encoder.flush();
  return packets.slice(0, packetCount);
}

window.playback = {
  /** Returns the output in the middle of each 20 ms. The third block is sent 20 ms after its render time. */
  async mixSpeakers() {
    const mixer = await createMixer();
    mixer.addBlock(1, 0.25, 1000, 1040);
    mixer.addBlock(2, 0.5, 1000, 1040);
    const samples = mixer.render(80);
    mixer.addBlock(1, 0.125, 1080, 1060);
    mixer.addBlock(1, 0.25, 1080, 1080);
    samples.push(...mixer.render(2000));
    return samples.filter((_, index) => index % blockFrameCount === blockFrameCount / 2);
  },

  /**
   * Plays 4 s with capture times that jitter by 5 ms, in which the audio clock stops for 100 ms. Returns the count of samples that
   * differ from the input during the first second, and the time from sending the last block to rendering it.
   */
  async followClockJump() {
    const mixer = await createMixer();
    const samples = [];
    for (let index = 0; index < 200; index++) {
      mixer.addBlock(1, index === 199 ? 2 : 0.25, 20 * index, 20 * index + 40 + 5 * (index % 2));
      if (index < 60 || index >= 65) samples.push(...mixer.render(index === 199 ? 200 : 20));
    }
    const glitchCount = samples.slice(48 * 50, 48 * 1000).filter((sample) => sample !== 0.25).length;
    return [glitchCount, (samples.findIndex((sample) => sample > 1) - samples.length) / 48 + 200];
  },

  /** Plays 5 s in which the audio clock loses 20 ms. Returns the count of samples that differ from the input, and the last block's lead. */
  async followSmallClockJump() {
    const mixer = await createMixer();
    const samples = [];
    for (let index = 0; index < 250; index++) {
      mixer.addBlock(1, index === 249 ? 2 : 0.25, 20 * index, 20 * index + 100);
      if (index !== 10) samples.push(...mixer.render(index === 249 ? 200 : 20));
    }
    const endIndex = samples.findIndex((sample) => sample > 1);
    return [samples.slice(48 * 110, endIndex).filter((sample) => sample !== 0.25).length, (endIndex - samples.length) / 48 + 200];
  },

  /** Returns the time from sending a block to rendering it, after 5 s of silence in which the audio clock lost 300 ms. */
  async resumeAfterSilence() {
    const mixer = await createMixer();
    for (let index = 0; index < 60; index++) {
      mixer.addBlock(1, 0.25, 20 * index, 20 * index + 40);
      mixer.render(20);
    }
    mixer.render(4700);
    mixer.addBlock(1, 0.25, 6200, 6240);
    return Math.round(mixer.render(400).findIndex((sample) => sample > 0) / 48);
  },

  /**
   * Plays 4 s of blocks whose value is their render time, with an output that stops for stallMs after 1 s. If isQueued, the blocks of that
   * time arrive at its end. Returns the greatest lateness and the duration of the silence after the stall.
   */
  async resumeAfterStall(stallMs, isQueued) {
    const mixer = await createMixer();
    const endTime = 1000 + stallMs;
    let [sendTime, maxLatenessMs, silentMs] = [0, 0, 0];
    for (let time = 0; time < 4000; time += 20) {
      const isStalled = time >= 1000 && time < endTime;
      for (; sendTime <= time && !(isStalled && isQueued); sendTime += 20) mixer.addBlock(1, sendTime + 140, sendTime, sendTime + 140, time - sendTime);
      if (isStalled) {
        mixer.advanceWallClock(20);
        continue;
      }
      const value = mixer.render(20)[blockFrameCount / 2];
      if (value > 0) maxLatenessMs = Math.max(maxLatenessMs, time - value);
      else if (time >= endTime) silentMs += 20;
    }
    return [maxLatenessMs, silentMs];
  },

  /** Plays 2 s of blocks whose value is their render time, with an output that loses 20 ms four times. Returns the greatest lateness. */
  async accumulateShortStalls() {
    const mixer = await createMixer();
    let maxLatenessMs = 0;
    for (let time = 0; time < 2000; time += 20) {
      mixer.addBlock(1, time + 140, time, time + 140);
      if ([1100, 1200, 1300, 1400].includes(time)) mixer.advanceWallClock(20);
      else maxLatenessMs = Math.max(maxLatenessMs, time - (mixer.render(20)[blockFrameCount / 2] || time));
    }
    return maxLatenessMs;
  },

  /** Plays 5 s on a device that takes bufferMs at once. Returns the count of samples of the last 2 s that differ from the input. */
  async renderInBursts(bufferMs) {
    const mixer = await createMixer();
    const samples = [];
    for (let time = 0; time < 5000; time += 20) {
      mixer.addBlock(1, 0.25, time, time + bufferMs + 40);
      if (time % bufferMs === 0) samples.push(...mixer.render(bufferMs, true));
      mixer.advanceWallClock(20);
    }
    return samples.slice(-48 * 2000).filter((sample) => sample !== 0.25).length;
  },

  /** Feeds 20 packets without the 11th and 12th. playback.blocks receives the index of each audible block, and -1 for a silent one. */
  async concealLoss() {
    const [{ SpeakerAudio }, packets] = await Promise.all([import("/assets/audio_decoding.js"), encodeTone(20)]);
    const blocks = [];
    const startTime = Math.round(probe.getTime()) + 600_000;
    const handleBlock = ({ renderTime, isSilent }) => blocks.push(isSilent ? -1 : (renderTime - startTime) / 20);
    const speaker = new SpeakerAudio(1, { getRenderTime: (captureTime) => captureTime }, handleBlock);
    for (const [index, data] of packets.entries()) {
      if (index === 10 || index === 11) continue;
      speaker.addFrame({ data, captureTime: startTime + 20 * index, skippedChunkCount: index === 12 ? 2 : 0 });
    }
    playback.blocks = blocks;
  },

  /** Returns the decoder's calls for 12 packets of two lengths that arrive together, and the samples that differ from those of 12 calls, and the longest packet. */
  async decodeTogether() {
    const [{ SpeakerAudio }, packets] = await Promise.all([import("/assets/audio_decoding.js"), encodeTone(12, 200_000)]);
    packets[4] = packets[4].subarray(0, 100);
    const { decode } = AudioDecoder.prototype;
    let callCount = 0;
    AudioDecoder.prototype.decode = function (chunk) {
      callCount++;
      decode.call(this, chunk);
    };
    const decodePackets = (isSeparate) => new Promise(async (resolve) => {
      const samples = [];
      const speaker = new SpeakerAudio(1, { getRenderTime: () => probe.getTime() + 600_000 }, ({ channels }) => samples.push(...channels[0]) === 12 * blockFrameCount && resolve(samples));
      for (const [index, data] of packets.entries()) {
        speaker.addFrame({ data, captureTime: 20 * index, skippedChunkCount: 0 });
        if (isSeparate) await new Promise((resume) => setTimeout(resume));
      }
    });
    const expected = await decodePackets(true);
    const actual = await decodePackets(false);
    return [callCount - 12, actual.filter((sample, index) => sample !== expected[index]).length, Math.max(...packets.map(({ length }) => length))];
  },

  /** Feeds 10 packets whose successors are overdue. playback.blocks receives the index of each block. */
  async stopStream() {
    const [{ SpeakerAudio }, packets] = await Promise.all([import("/assets/audio_decoding.js"), encodeTone(10)]);
    const blocks = (playback.blocks = []);
    const startTime = Math.round(probe.getTime()) - 1000;
    const handleBlock = ({ renderTime }) => blocks.push((renderTime - startTime) / 20);
    const speaker = new SpeakerAudio(1, { getRenderTime: (captureTime) => captureTime }, handleBlock);
    packets.forEach((data, index) => speaker.addFrame({ data, captureTime: startTime + 20 * index, skippedChunkCount: 0 }));
  },
};
