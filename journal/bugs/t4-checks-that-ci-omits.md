# T4: CI omits some checks (open for `-promises`)

**Found by** a tester (a model) who read the tests.

**How it showed.** CI ran neither `-promises` nor `-planted`, ran 12 recording seeds where a past loss showed on 6 of 2,000, and skipped the
socket test's checks on an invalid run.

**Done** (3e9d211). `TestSavedChunksSurviveRandomFaults` always runs those six seeds. A violation fails the socket test on an invalid run too; only its quality figures are skipped.

**Planted bugs.** `make test` runs them. The test replays the same 300 seeds in parallel and reduces no failure. It found all 20 bugs, the last with seed 158, in 16 processor minutes.

**The meeting at the cap was wrong.** Its first region reaches 61% of the cap, because servers leave part of a small cap unused, so its guard always failed.
As `TestPromisesHoldUnderFaultsAtTheFloor` it has the same workload, faults and limits, and requires 100 windows of the second region at 70% of the floor; it had 404.
`TestPromisesHoldUnderFaultsAtALargerCap` keeps the guard for the ratio, and has the new one too.

**Open.** Each of the four `-promises` tests has passed when its process stalled for at most 43 ms. Runs with stalls of 173 and 633 ms failed with late audio.
One run at the larger cap, with a longest stall of only 41 ms, played three audio frames 540 to 625 ms after capture, in the first 0.8 s while its 236 attendees started. That cause is unknown.
They take 7 minutes, which CI does not have, and have not passed 20 times in a row. This is a gap in the tests, so it has no marked test of its own.
