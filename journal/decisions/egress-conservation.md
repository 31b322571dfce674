# The egress cap by conservation

This replaces the designs in [egress-window.md](egress-window.md), [floor-lending.md](floor-lending.md), [outages.md](outages.md)
and [meeting-cap.md](meeting-cap.md). [admission-by-plan.md](admission-by-plan.md) has the other half of the change.

## The problem

Each cell had a bucket, a window estimate from its siblings' summaries, loans in eight orders of need, and rules for outages. The cap
held because those rules had been tuned against a model. `region-restart` still had 29 windows over it, and a region with one
active cell could use only that cell's part of the floor plus loans.

## The design

Servers mint floor and credit, and transfer them with cumulative totals. A server sends at most `Fi + Ri * max(0, 1 - F/R)` in a
window; `internal/server/egress/doc.go` has the argument. `TestEveryWindowHoldsTheCapUnderRandomFaults` runs servers that send all they may
under loss, repetition, delay, partitions, pauses and restarts. In 1,500 histories the fullest window had 0.950 of the cap.

| Before (df5f54c) | After |
| --- | --- |
| A bucket for each cell, and loans between cells | One pool for each server, and grants of 5 ms |
| Loans between servers, by need | Income divided by a weight that does not depend on income |
| Outage rules for 6 to 7 s after a silence | None. Income that is late or lost is destroyed. |
| A limit per attendee for the whole meeting, with repayment | One balance for the whole meeting |
| 90 named constants in `egress` and the cell's budget, admission and takeover | 52 there, and 6 in the tracker's admission. 51 after the second round below. |

## What was tried

The figures are from trials with 120 attendees: `roll` pauses three servers in turn, and `tcp` fails the primary with a third of the
attendees on TCP. Each is the mean, over 6 or 12 seeds, of the worst attendee's audio.

| Change | Result |
| --- | --- |
| Shifting the whole floor 2 s ahead | `roll` 0.88, `tcp` 0.93. A failed server takes with it what it has received in advance. Rejected. |
| Counting 60% of a server's own floor 4 s ahead, and none of a transferred one | Kept, for the backup's burst. A lone busy server can then sustain only 55% of the cap with 100 attendees. |
| Advancing 25% or 45% of the transferred floor too | `tcp` 0.87 and 0.73. Rejected. |
| Advancing it by the seeds' planned rate | Kept. With five seeds over 70% of the cap is sustained at every size. A constant 60% gave `tcp` 0.68. |
| Weights that count the members of a frozen cell | The resumed server attracted income for attendees that had left. Only those heard since count. |
| A separate, second weight for standby clients | No gain. Rejected. |
| Batching manifests for 44 ms while audio is costly | `tcp` from 0.92 to 0.96. Kept. |
| Repairs before the video of single attendees | Main video in `tcp` from 0.55 to about 0.6. Kept. |
| No pacing of audio rescues while the cap has room | `tcp` from 0.968 to 0.999, `roll` from 0.979 to 0.999. A refused audio rescue had also stopped the seeds' leases, and with them the mesh's video. Kept. |
| Planning on a window's limit | The plan could not be paid at the start of each window. The plan now uses the rate that is sustainable throughout. |

The first version had 67 windows over the cap in `region-restart`. All were TCP handshakes, 46 MB of them, which a server can only debit
afterwards. Agents that have lost all servers now spread their dials.

## Constants and utilization, second round

| Deletion that was tried | Replaced by | Constants |
| --- | --- | --- |
| A size of grants that followed the pool's depth | The income of the grant's 5 ms | 1 |
| A nominal audio rate and a payload share in the forecast | The published audio rate; the measured efficiency absorbs the headers | 2 |
| A share for each kind of reply without a session | One share of 12% for each | 2 |
| A sentinel and a flag for a meeting without a limit | An infinite rate | 1 |

Only the last is in the code. With all four, `roll` failed on its own seed on three commits, and without the first, two other tests of failovers and bursts
did. Those tests fail on about one seed in six after any change, so I could show neither harm nor safety. All four would leave 46. There are 51 in `egress` and the cell's `budget.go`, `overload.go`, `usage.go`, `sessionless.go` and `streams.go`, counted as before.
Pacing attendees on TCP added two in the attendee, and two costs in the tracker's admission.

I also deleted the weight of idle servers, which raised an empty region's use of the floor from 74% to 87%. Tiny meetings then lost main video
after restarts on 5 of 12 seeds instead of 1, so it is back.

The share of the cap that one busy server of three sustains in the pool's model, with five copies for seeds and a weight equal to its attendees:

| Attendees with video | 0 | 10 | 40 | 70 | 100 | 150 | 300 | 5,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seeds | 74% | 79% | 76% | 81% | 81% | 83% | 85% | 86% |
| A flood, at the lowest priority | 65% | 69% | 67% | 55% | 44% | 45% | 79% | 76% |
| The same with its reserve taken only from the pacing (rejected) | 65% | 70% | 67% | 71% | 72% | 77% | 79% | 76% |

So the 60% that the independent check saw is what floods get, and not what seeds get. Letting floods use more also lets the leases of a failover
use it, and `roll` then failed on 2 of 6 seeds against 0 of 8. What seeds cannot use is margins: 5% of the floor and 8% of the credit,
the siblings' kept floor, the backup's weight, and a window of 51 slots that is paid by 50.

With two copies for seeds, 70 to 120 attendees sustain only 67% to 72%. Advancing the floor by the whole planned rate would lift that to the first
rows, but `roll` then failed on 6 of 6 seeds, with 0.87 to 0.91 for the worst attendee. Rejected: audio through a failover comes first.

After delivery stops, seeds keep 35% of the floor in every slot, the part that is never advanced. The released design kept 45%.

## Limits

- TCP handshakes are outside the invariant. A region that returns 3 to 6.5 s after an outage can still meet one wave of them.
- The floor counts attendees, so the argument assumes that the audience behind a partition does not outgrow the 5% margin.
- A dead server's part of the floor is unused, and a restarted one has only 40% of its part for 4 s. That is the price of the burst allowance, byte for byte.
- The ratio of the whole meeting cannot hold over the first seconds of a large burst ([tcp-overhead.md](tcp-overhead.md#the-first-seconds-of-a-burst)).
