# n-browser6: three noisy microphones silenced the active speaker over WHEP

**Found by** a tester (a model) of the pages.

**How it showed.** Beside three microphones with a hum at -40 dBov, the agent's page played 0 to 10% of an active speaker at -35 dBov.

**Cause.** The gateway gave a track only to a speaker over 6 dB louder than its holder, and knew neither steady noise nor the active speaker.

**Fix.** The gateway uses the servers' `media.LevelMeter`, and a stream without contrast counts as 18 dB quieter. With several tracks, the voice of
the main picture's speaker outranks all. A single track has no such rule, since a pinned speaker's noise would then silence everybody.

**Test.** `TestSpeechAndTheActiveSpeakerDisplaceSteadyNoise` and `TestQuietTalkerTakesATrackFromSteadyNoise`. On real processes the agent's page and a
speaker's page play 100%.

**Cost.** If tracks are scarce, speech displaces steady music that is less than 12 dB louder.
