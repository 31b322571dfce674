# Outages: the budget when attendees move between cells

The design in [egress-conservation.md](egress-conservation.md) has replaced this one.

## Problem

The [independent check](independent-check.md) under a probe flood lost over 1% of a region's audio in 2 of 7 runs, in the seconds after
a server was paused or cut off. The first guess was that loans to a dead cell return too late. That was one cause of five.

The simulator reproduced it: 120 attendees, 10% on TCP, three servers, one primary. A trace of each cell's budget every 200 ms showed the causes.
The flood was emulated in a scratch build, by offering each cell 24 replies of 1,250 bytes with each batch.

| Case | Faults |
| --- | --- |
| Kill | The primary loses power for 3 s. |
| Rolling | Each server in turn is paused for 2 s, 2.5 s apart. |
| Stall and cut | All are paused for 600 ms, and 2.4 s later the primary is cut off. The pause alone costs about 170 ms of audio. |
| Two | A second server fails while one is down. |
| TCP | The primary is paused for 3 s, with 35% on TCP. |

## Causes

1. A cell estimates the region's egress as its own over its share of the rate. A backup with a share of 0.11 so counted its burst of 300 kB as 2.7 MB, and the window limit stopped it.
2. After a stall the primary claimed everything for audio. Its backup lent 70%, and had 180 kB/s when the primary failed.
3. A resumed server sent up to 1 MB at once, and 500 kB/s for 2 s more, to members that had left, and borrowed for them.
4. A flood went on taking the backup's tokens.
5. A dead sibling's delivery counted beside the same attendees' new reports. When its summary expired, the region's delivery seemed to halve, and the limit fell to 0.

## Each rule alone

Mean loss of audio for each attendee in ms, and main video on time, under the flood. Simulated, 12 s, seeds 1 to 16, which were also those of the tuning.

| Rule | Kill | Rolling | Stall and cut | Two |
| --- | --- | --- | --- | --- |
| Before | 50, 88% | 697, 40% | 549, 63% | 28, 88% |
| 1: a burst is not scaled up (by slot) | 0, 93% | 376, 49% | 291, 75% | 0, 91% |
| 2: a backup claims its floor first | 50, 88% | 291, 47% | 322, 67% | 28, 88% |
| 3: no feed to clients that are silent since a freeze | 50, 88% | 795, 45% | 549, 63% | 28, 88% |
| 4: no flood in an outage | 51, 88% | 561, 43% | 462, 62% | 28, 88% |
| Single attendees' video waits | 48, 88% | 661, 42% | 549, 62% | 27, 88% |
| All five, and single attendees' rescues wait too | 0, 92% | 0, 86% | 180, 81% | 0, 91% |

No rule helps much alone, and rule 3 alone is worse. Without rule 1, 2 or 3 the rolling case had 67, 101 and 11 ms (12 seeds).

## The cap had a hole

Rule 1 loosens the window limit, so a model of greedy cells with outages came first (`TestEveryWindowHoldsTheCapThroughOutages`). It showed that
**the code before this change broke the cap** on 12 of 20,000 seeds, by up to 3.3%, and by 6.5% on one seed of an earlier form of the model. Each side of a partition computes the shares from its own view, so their
sum can be 1.1 or more. That matters when delivery then collapses and every cell spends all that it may. No run of the testbed had shown it.

| Option | Seeds over the cap | Cost |
| --- | --- | --- |
| Siblings always count with their whole rate in an outage | 2 of 3,000 | Rolling 133 ms |
| The reachable cells share what is left after the silent ones' whole floor | 0 of 4,000 | Two 562 ms: the reserve jumps when a summary expires, and nothing is sent for a while |
| That reserve only for windows that begin in the silence | No fewer | Two 252 ms |
| An isolated cell without attendees takes half of its floor (kept) | 5 of 20,000 | None |
| And a cell's own bytes leave the silent cells' floor (kept) | 3 of 20,000 | None |
| And an outage uses 98% of the limit | 0 of 20,000 | Rolling 18 ms instead of 5 |

Rule 1 by slot would count too little when all cells send a key frame at once. It was replaced by a rule for the whole window, which changes nothing
while a cell's share is constant. That costs about 25 ms in the stall case.

## Later steps

Without the flood, 12 or 16 seeds. Each row includes the kept rows above it.

| Step | Rolling | Stall and cut | TCP | Notes |
| --- | --- | --- | --- | --- |
| Before any change | 497 | 396 | 36 | |
| The rules so far | 16 | 221 | 55 | `TestFailoverKeepsTheAudioOfAThirdOnTCP` failed. |
| The backup's claim after pictures, or at 60% (not kept) | 40, 74 | 365, 256 | 7, 11 | |
| The window's highest share instead of the present one | 14 | 219 | 21 | |
| Delivery that has moved counts once (cause 5) | 6 | 204 | 12 | One seed of the model was 0.2% over the cap. |
| The same only for the windows, not for the shares (not kept) | 33 | 210 | 18 | |
| An outage uses 97% of the limit | 9 | 196 | 12 | |
| Single attendees' video waits if audio is over 12% of the rate | 7 | 194 | 12 | With longer turns, rolling went from 6 to 0 ms. |
| Their rescues wait too | | | | With longer turns, main video went from 84% to 86%. |
| After a freeze only video waits (not kept) | 6 | | 12 | The new test's seed 1 had 58.5% of its main video, under its 60%. |
| A failed server's seeds before relays' rescues (not kept) | 6 | | | Better on seeds 101 to 116 (3 ms and 87% against 9 and 84%), but one attendee of seed 1 lost 1.1 s of audio. |
| Rule 1 by slot for shares under 0.25 (not kept) | 1 | 196 | 11 | **Broke the cap on 15 of 5,000 seeds, by up to 12%.** |
| After a freeze everything waits, and the audio is backfilled | 7 | | | |

`TestRollingPauseKeepsTheAudio` was written in the middle of this. Its three seeds failed on about half of these steps, several times by under 0.02,
and its limits and seeds were kept. Seed 1, with a change of speaker in the third failover, is marginal, and it decided between variants whose means are equal.
So the test guards the result but is no independent evidence for it.

## Costs

Two other models reviewed the change. They found that a backup's claim hid its real audio shortage from lenders, and that the backfill could displace live
audio. Both are fixed. These costs remain:

| Case | Before | After |
| --- | --- | --- |
| Two of three servers stay dead, 60 to 80 attendees: main video, two seeds each, on 53ea662 | 93% to 96% | 91% to 92%, because the cell leaves the dead ones their floor |
| All servers pause for 0.8 s: loss of audio, and main video, 12 seeds | 621 ms, 80% | 651 ms, 87% |
| All servers pause for 3 s: the worst attendee's audio, three seeds, on 53ea662 | 69%, 69%, 59% | 67%, 56%, 56%, cause unknown |
| The primary dies, 60 attendees: main video around the fault, three seeds, on 53ea662 | 92%, 93%, 92% | 91%, 83%, 87%. A later variant had 91.8% against 92.1% over 12 seeds. |
| The primary dies, 60 attendees: main video 15 to 30 s later, two seeds, on 53ea662 | 96.7% | 94.1%, cause unknown |

The tables' means hide the worst attendee. In the stall case it lost up to 2.6 s on one seed of 16, against 2.7 s before, and in the rolling case up to 0.9 s, against 5 s.

`server-faults` on sockets had one recovery of 11 s and 99.997% audio on 1a506c5, and two of 15 s and 99.881% on bef9b32, with one slow machine. Each ran once.

A summary that is 150 ms late starts an outage. The backfill, the lower priority of single attendees' rescues and the eighth have no test that fails without them.

## Scope

Every rule acts only while a server is silent, or for about 6 s after. Always reserving the backup's floor and exchanging real egress in summaries would be simpler to reason about.
They were not built, because they change every meeting, and the first takes a third of a small region's floor from its pictures.
