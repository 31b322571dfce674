// Observes a page that rewinds the programme of startRewindSpeaker, whose picture changes its clip each second. Runs after probe.js.
// The test defines clipColors before this script.

window.rewind = {
  /** @type {number[][]} The index of the clip and the display time, for each change of the main picture's clip. */
  changes: [],
  /** The display time of the last frame of each clip. */
  frameTimes: [0, 0, 0, 0],

  watchPictures() {
    const video = document.querySelector("#stage video");
    const handleFrame = (_, { expectedDisplayTime }) => {
      const { color } = probe.samplePicture(video);
      const distances = clipColors.map((expected) => Math.hypot(...expected.map((value, index) => value - color[index])));
      const [clipIndex, time] = [distances.indexOf(Math.min(...distances)), performance.timeOrigin + expectedDisplayTime];
      if (clipIndex !== rewind.changes.at(-1)?.[0]) rewind.changes.push([clipIndex, time]);
      rewind.frameTimes[clipIndex] = time;
      video.requestVideoFrameCallback(handleFrame);
    };
    video.requestVideoFrameCallback(handleFrame);
  },

  /** Returns, for each sound since startTime, how far its picture was behind it, and the time since the previous sound. */
  listOnsets(startTime) {
    const pictureTimes = rewind.changes.filter(([clipIndex]) => clipIndex % 2 === 0).map(([, time]) => time);
    return probe.soundOnsets.filter((time) => time > startTime && time < probe.getTime() - 500).map((time, index, times) => ({
      skewMs: pictureTimes.map((pictureTime) => pictureTime - time).sort((left, right) => Math.abs(left) - Math.abs(right))[0] ?? 1e6,
      periodMs: time - times[index - 1],
    })).slice(1);
  },

  /** Returns the frequency of a tone after TimeStretcher, its duration in ms, its largest step over the input's, and its amplitude. */
  async stretchTone(frequency, blockMs) {
    const stretcher = new (await import("/assets/time_stretch.js")).TimeStretcher();
    const step = (2 * Math.PI * frequency) / 48000;
    const input = Float32Array.from({ length: 3 * 48000 }, (_, index) => Math.sin(step * index));
    const output = [];
    for (let index = 0; index < input.length; index += 48 * blockMs) {
      const block = input.subarray(index, index + 48 * blockMs);
      output.push(...stretcher.shortenBlock([block, block], 1.5)[0]);
    }
    const second = output.slice(-48000);
    const maxStep = second.reduce((maximum, sample, index) => Math.max(maximum, Math.abs(sample - (second[index - 1] ?? sample))), 0);
    const amplitude = Math.sqrt((2 * second.reduce((sum, sample) => sum + sample * sample, 0)) / second.length);
    return [second.filter((sample, index) => sample >= 0 && second[index - 1] < 0).length, output.length / 48, maxStep / step, amplitude];
  },
};
