// Measures the volume of each of several simultaneous tones of devices.js at a page's output.

const toneAmplitude = 0.3;
// More than one period of the tones, which sound for 70% of it.
const blockCount = 120;

/** Resolves to the gain of each of frequencies, which are multiples of 100 Hz, in the next 1.2 s of track. */
window.measureGains = (track, frequencies) => new Promise((resolve) => {
  const [copy, amplitudes] = [track.clone(), frequencies.map(() => [])];
  probe.readSamples(copy, (samples, sampleRate) => {
    frequencies.forEach((frequency, index) => {
      let [real, imaginary] = [0, 0];
      samples.forEach((sample, time) => {
        const [phase, hannWeight] = [(2 * Math.PI * frequency * time) / sampleRate, 1 - Math.cos((2 * Math.PI * time) / samples.length)];
        [real, imaginary] = [real + hannWeight * sample * Math.cos(phase), imaginary + hannWeight * sample * Math.sin(phase)];
      });
      amplitudes[index].push((2 * Math.hypot(real, imaginary)) / samples.length);
    });
    if (amplitudes[0].length !== blockCount) return;
    copy.stop();
    resolve(amplitudes.map((values) => values.toSorted((left, right) => left - right)[0.75 * blockCount] / toneAmplitude));
  });
});
