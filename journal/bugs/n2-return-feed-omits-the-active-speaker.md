# N2: panelists on a 1 Mbit/s downlink heard a third of the active speaker

**Symptom.** They played 12% to 55% of a pinned speaker's steady sound, without a warning.

**Cause.** While a speaker declines video, its return feed carried one steady stream, the loudest. Another panelist's steady sound displaced the active speaker's.
The first guess was that the retries of video kept the queue full. A trace showed that it drains within 1 s of each.

**Fix.** That limit no longer applies to the active speaker. The page says that it receives only sound. On real processes both panelists then played 100% between retries.

**Test.** `TestSpeakerWithANarrowDownlinkHearsTheActiveSpeakersSteadySound`.

**Limit.** Each retry of the video still delays about 1 s of audio by up to 0.5 s.
