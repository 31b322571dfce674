# U11: A meeting that ends during its joins exceeds 25%

**Found by:** Simulated join bursts with a short measured time.

**Symptom.** `egress_cap` for the whole meeting, if it ends within about 4 to 6 s of the first of 1,000 or more joins.

**Cause.** Handshakes are answered at least the playout delay before anything is played.

**Open. What was tried.** No fix is possible for every end: until the first frame plays, egress is positive and delivery is 0. The windows
hold.

**Test.** `TestMeetingThatEndsDuringItsJoinsKeepsItsWindows`. The manual states the total as a condition of the promise.
