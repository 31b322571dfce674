# n-media3: steady low-frequency noise took the main picture

**Found by** a tester (a model) of the client and report fixes.

**How it showed.** A speaker whose ffmpeg sent only brown noise below 120 Hz took the main picture 4 and 6 times in 32 s.

**Cause.** The 20 ms levels of narrow-band noise vary by more than the 8 dB that earn the turn.

**Fix.** The gateway averages the level over consecutive packets whose root mean square frequency is below 200 Hz. Any other packet ends the average.
A condition on the average level in the layout was tried first. It also rejected the synthetic talkers, whose levels are as random.

**Test.** `TestLevelOfLowFrequencyNoiseIsSteadyAndFollowsATone`. In the tester's script, the picture no longer switches.

**Cost.** One more sum over the decoded samples. A publisher that sends its own levels, as browsers do, is not decoded and depends on its own noise suppression.
