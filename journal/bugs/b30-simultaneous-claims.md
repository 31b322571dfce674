# B30: simultaneous speakers claimed the turn again and again

**Found by** a tester (a model) of storage.

**How it showed.** Five speakers started talking within 20 ms. The picture changed 35 times in 30 s, and the programme lacked up to 419
of 900 frames.

**Cause.** A speaker counted as having held the turn only if an audio chunk arrived while they held it. One who lost it within 20 ms
claimed it again.

**Fix.** The claim itself counts. The fix of [B16](b16-turns-around-still-screens.md) keeps the programme whole.

**Test.** `TestSimultaneousSpeakersClaimTheTurnOnceEach`. On real processes the picture changed 6 times, and the programme had all 915
frames.

**Cost.** None.
