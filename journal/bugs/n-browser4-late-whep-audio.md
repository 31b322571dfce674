# n-browser4: WHEP pages played audio late after a stall

**Found by** a tester (a model) of the pages.

**How it showed.** After a browser pause of 1.5 s, or a stall of the output or the downlink of 1 s, the agent's page or a direct viewer played
7 to 12 s of audio late, by up to 1.5 s.

**Cause.** The browser keeps the backlog in its jitter buffer and drains it by accelerating. The page never checked that buffer.

**Fix.** `audio_backlog.js` replaces the audio buffers by a local renegotiation, which leaves the video alone. It does so when a track falls
200 ms behind between two frames, or a buffer's delay exceeds 300 ms. The second check alone left 0.4 to 0.6 s of late audio.

**Test.** `TestWHEPPageReplacesAnAudioBufferWithABacklog` and `TestWHEPPageReplacesItsAudioBuffersAfterAnOutputStall`. On real processes, 0 to 0.2 s of
audio per fault is over 100 ms late. In Chromium and Firefox, 30 s of intermittent tones, one in 120 ms frames, caused no reset, and each pause one.

**Cost.** A reset drops the buffered audio of all three tracks. A page sees a frame only after the browser has played it, so the first 50 ms after a
stall can be late. The browser still drains a delay below both limits by accelerating.

**Short stalls.** With a stall of 0.2 s every 3 s, a tester (a model) measured a median extra delay of 156 to 176 ms, which lasted up to 30 s after the last stall.
Limits of 100 and 140 ms were tried, once each on an overloaded machine. That median fell to 17 ms, but one stall still left 1.9 s of late audio, and with a stall of 150 ms every
750 ms the viewer heard 93.8% instead of 98.2%, a loss that reports omit. They were not kept.

**The agent's page** no longer plays by WHEP; see [one-player.md](../decisions/one-player.md). For a WHEP viewer the delay remains a condition,
and the test that expected the rejected limits is deleted.
