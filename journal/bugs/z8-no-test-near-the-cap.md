# Z8, n-promise1: no test of CI came near the 25% on real servers

**Found by** a review (by a model) of the tests.

**Fix.** `TestEgressNearTheRatioKeepsTheCap` has a step of its own in `make test`. It runs 260 attendees and a flood of probes for 42 s, restarts a server at 36 s, and uses the unchanged
egress checker and its guard of 100 tight windows. It checks no other promise.

| Run on 6 cores | Worst window | Tight windows |
| --- | --- | --- |
| 20 in a row, at a load of 112 to 284 on the machine's other cores, with stalls of up to 746 ms | 83% to 85% | 278 to 343 |
| With `capUsage` raised by a third, twice | 110% and 106%: fails | 304, 144 |
| With two more clusters and a test run on the same 6 cores | 65% | 0: fails |

**Cost.** 50 s of CI. It needs about 5 cores; with fewer, delivery falls and the guard fails.

**Workloads that failed,** each run for 24 to 32 s.

| Attendees | Demand | Worst window |
| --- | --- | --- |
| 160 | 10% on TCP, probes | 50% |
| 180 | 10% on TCP, 30% cut off from peers | 53% |
| 220 | 20% on TCP, probes | 65% |
| 220 | 25% on TCP | 47% |
| 220 | 10% on TCP, 10% cut off from peers, probes | 73% |
| 220 | 10% on TCP, probes | 80% |

More attendees that servers must feed lower the share: they lose main video as a class, delivery falls towards four times the floor, and probes get only what exceeds three quarters of the reserve.

**Why `TestPromisesHoldUnderFaultsAtALargerCap` has too few windows.** Undisturbed, its 220 attendees reach only about 80%, against a guard at 70%. After each of its faults the egress is
a fraction of that for 2 to 5 s, and faults follow each other within 3 to 10 s, so few windows of 5 s are free of such a dip. From 66 s on a third is cut off from peers, and the share is about 65%.
It had 84 windows, and none over the limit.

**An attempt that failed.** With the new test's 260 attendees and probes it had 228 windows, but 98.3% and 98.8% of the audio against the required 99%, in one run on 6 cores of a loaded machine.
The cause of that loss was not traced.

**Fix of that test.** It has 20 s without a fault before its last one, and the same attendees, probes, faults and guard. The allowances for missed audio and for the backbone are scaled down by the added time,
so they are no larger than before. The added windows test the steady state, and not the faults.

It ran twice on 4 cores of a machine at a load of 60 to 80. One run passed. The other had 235 windows near the cap and none over it, but 97.4% and 97.7% of the audio,
while the test process stalled 51 times for up to 240 ms. That loss was not traced either. The test has not run on an idle machine.
