# D6: Chromium plays mono

**Found by** a tester (a model) of the previous round.

**How it showed.** A tone in the left channel sounded in both.

**Cause.** The negotiated Opus parameters did not ask for stereo.

**Fix.** They have `stereo=1`, and the answer also `sprop-stereo=1`.

**Test.** `TestChromiumPlaysStereoAndOtherPlayersOffers`. The case: 0.213 left and 0.000 right.

**Cost.** A stereo publisher is asked for a higher audio bit rate.
