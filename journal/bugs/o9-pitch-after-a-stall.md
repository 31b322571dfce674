# O9, continued: a shared tab's sound was off pitch after a stall

**Found by** the case of O9, which reads the time from the pitch, and still reported 0.6 to 1.1 s of backstage sound after [two fixes](o9-sound-after-the-burst.md).

**Measurement.** A page of ten lines, without any of this project's code, captured a tab that played a constant 3,000 Hz. Its process was paused for 3.5 s, three times in each variant.

| The paused page | Lowest pitch afterwards | Older sound |
| --- | --- | --- |
| reads the sound in an `AudioContext` on the default output | 2,934 Hz, which recovers over 3 s | 0.2 s, then a burst of 3 s of silence |
| reads it in one with `sinkId: {type: "none"}` | 2,999 Hz | 0.2 s |
| the same, and a second context plays to the default output | 2,929 Hz | 0.1 s |

A constant tone cannot be old, so the case's figure was pitch and no leak. The earlier conclusion that the page could do nothing was wrong.

**Cause.** The context that mixes the microphone and the tab's sound had the output device open, although it plays nothing. The shift needs such an output of the paused process.
That Chromium's audio service waits for it, and so delays the tab's output, which its capture then resamples, is inferred.

**Fix.** While a screen's sound is shared, that context has no output device. The case finds no backstage sound, with and without its control.

**What remains.** The context that plays the other speakers needs the device. While it has it, a stall of seconds can still shift the tab's pitch. The sound is current then too.
This machine has no sound card, so only Chromium's substitute for one was measured.

**Cost.** A timer is the context's clock during a share. With twelve busy processes on four cores, 1 of 296 blocks of 100 ms had a glitch, against 2 with the device.

**Tests.** `TestCaptureHasNoOutputDeviceWhileItSharesATabsSound`. Marked as intermittent: `TestSharedTabKeepsItsPitchAfterAStallOfAPageThatPlaysOtherSpeakers`.
On an overloaded machine it measured a shift of 0.6% to 2% in 14 of 20 runs, and in 1 of 4 without its pause.
