# D3: the previous slide flashes

**Found by** a tester (a model) of the previous round.

**How it showed.** It came back every 2.4 s, also in the recording.

**Cause.** Repetitions for joiners, from the last key frame on, went to every decoder.

**Fix.** Repeated frames are flagged, and go only to decoders that lack the picture. `encoders.md` has the options.

**Test.** `TestChangedSlideStaysOnScreenAndInTheRecording`, `TestChangedSlideStaysForViewersAndReachesJoiners`. The case: 0 returns in
14 s.

**Cost.** A flag in the chunk's header. A joiner may glimpse the earlier slide.
