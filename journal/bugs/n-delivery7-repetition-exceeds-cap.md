# n-delivery7: a switch to a still screen took 24 s and exceeded the egress cap

**Found by** a tester (a model) of live delivery.

**Symptom.** An encoder that ignores PLI had sent 1.9 MB since its key frame, and then stopped. After its speaker took the turn, six direct viewers got the
picture after 24 s, with up to 19,453 kbit/s in a 5 s window. The limit was 16,012.

**Cause.** The cell paid for each repeated frame as it passed, over 12 s. The gateway held them and sent all at once. Repetitions also follow each other
without a pause, so a switch first waited for the rest of one that no channel carried.

**Fix.** The gateway keeps a complete repetition in a backlog per track, and pays for ten packets at a time just before they leave (`Cell.PayForRepetition`).
Other tracks go on meanwhile, and a key frame replaces the backlog. A server's key frame request restarts a running repetition, at most twice until one
completes. A viewer's request during a repetition no longer gets it a second copy.

Sending each repeated frame as it passes was rejected: even a single viewer would see the earlier slides for 12 s, and an abandoned repetition would leave
one on the screen.

**Test.** `TestRepetitionLeavesOnlyAsTheBudgetPaysForIt`, `TestRepetitionsStayUnderTheFloorAndLeaveLiveVideo`, `TestRestartedRepetitionStartsAtOnceAndEnds` and
`TestOnlyARequestOfAServerRestartsARepetition`. On real processes the peak is 11,211 kbit/s, and the repetition is complete 12 s after the switch.
The six direct viewers share one server's budget, and have its last frame after 22 s.

**Cost.** Direct viewers see the earlier slides for as long as the budget delays the rest. Reports do not count repeated frames as delivered to a direct viewer.
The 12 s remain: that is 1.9 MB at the 1.2 Mbit/s for which the mesh is planned, and the gateway has no encoder to make a key frame.

**Limit.** Such a switch takes about 7 s for each MB since the key frame (`TestSwitchToAStillScreenOfOneMegabyteTakesUnderSevenSeconds`).
