# A late cell does not stay late

Figures are simulated unless machines are named. `pause-during-move` ran at full size with `--reverse-proxy --virtual-machines --region india`. All servers pause from 16 to 17.5 s,
and the target is 90% of the audio from 19 s and of main video from 22 s, without a violation.

## Problem

On machines, a cell that fell behind after a failover stayed 90% busy for 20 to 35 s, with up to 55,000 rescues a second, and most of its members lost their level (n-stalls1).
`pause-during-move` missed its target, and had 21,825 `rescue_priority` violations.

**Wrong guess:** that the requests for rescues were the loop. A count of each cell's packets by type showed packet trains instead: 27,500 a second 8 s after a failover, and 10,000 to 18,000 from 5 s after the pause.

## The loop

1. A busy cell answers pings late.
2. An attendee takes two late answers for a queue on **its own uplink**. One that relays nothing has no receive rate to go by, and falls to 12 kB/s.
3. The tracker has lost that upload, lowers levels and plans again, which costs signals and STUN.
4. After a hold of 6 s the estimate only doubles with each measurement, every 3 s. Each is about 200 packets, so the cell is busy again.

The same happened in a waiting room whose server had steal time.

## Choice

| Change | Reason |
| --- | --- |
| A `Status` with a scarce allowance is no evidence of a queue. A cell sends an allowance of 0 if the ping may have waited. | It ends the loop, with no change of the wire. |
| With a scarce allowance, a leaf sends a packet of requests for each 1,500 bytes of it, apart for audio and video. Each level below a relay doubles that. | A request costs its answer. The earlier limit counted only its acknowledgment, and so passed 3.6 packets a second. |
| A cell without credit after an interruption, or with 80 ms of unread input, signs `ExhaustedAllowance`. Only roots of subtrees then ask, and only for audio. | `Status.IsGrowing` said that already, but a large audience gets no `Status` then. |
| Video outside the plan waits while **any** cell of the server has unread input, and is refused after 80 ms. | The promise is the server's. The old detector saw only its own cell, and only after 50 ms of work. |
| A batch is handled before further packets. A poll yields to it after 32 connections. | Otherwise a cell misses requests for a manifest that its sibling has sent, and seeds wait for two polls and a tick. |
| After a freeze a cell grants no queued lease. For 1.4 s on its floor it answers no STUN, and sends no refusal. | Those took 1.5 MB of the 5 MB that the seeds need. |

## Results

Seed 9701, one run each. Each row adds to the one above it.

| Version | Audio from | Main from | Main, % | `rescue_priority` | Most train packets a second after the pause |
| --- | --- | --- | --- | --- | --- |
| d0705b29 | 20 s | Never; 87% at 26 s | 72.7 | 21,825 | About 12,000 |
| The limit of requests, and video waits for a full poll | 19 s | Never; 86% at 25 s | 69.5 | 228 | 17,900 |
| No evidence from a busy cell, and video also waits for a long batch | 18 s | Never; 89% at 25 s | 70.5 | 694 | 1,500 until second 25 |
| The exhausted allowance, batches first, and the savings after a freeze | 18 s | 21 s | 79.5 | 0 | 1,300 until second 25 |

The parts of a row were not measured apart, since a run takes 16 core-minutes. The second row is no gain in video by itself. The runs also differ by other work on the testbed's model of SCTP.
Seeds 9702 and 9703, which were not used for tuning, ran on later commits: audio from 18 s, main video within 20 s, and no violation.

**On machines** (13,000 pages, one killed server, valid), the last row took audio from 98.8% to 99.93% and main video from 88.0% to 98.6%. The first figures are those of the same region in a run of 40,000.
With later changes to the tracker, `server-stalls` met both targets in five of five runs, four of them valid, on servers that shared 8 vCPUs with the testbed.

## The first credit after a pause

`TestRegionWithManySeedsRecoversFromAPauseOfAllServers` has six cells, whose seeds' audio takes 45% of the floor. Its 6 MB must earn 40 MB of delivery before they run out, 1.4 s after the pause.
A trace of each tick showed these faults. Five seeds were run for most steps. Unrelated changes move single seeds as much, so only the causes are certain.

| Fault | Remedy | Effect |
| --- | --- | --- |
| A seed was fed only from its first packet **after** the freeze. An office's seed sends that up to 1 s later, and its key frames expired. | On TCP, it is fed once its queued packets are read. | That cell delivered 11.7 instead of 4.2 MB/s at 1.7 s. Seed 1 went from 80% to 93% of main video. |
| The first cell to report its weight after the freeze had no share for a tick, and then a double one. | The weight falls by at most a quarter in a tick. | Its first budget was 870 instead of 130 kB/s. No gain in the result alone. |
| Each cell started main video beside its thumbnails. | A group that exceeds the limit must begin in its first quarter, and one that resumes needs 1.5 times its rate. | Seed 2 went from 0% to 96% with the first, and on a later commit from 89% to 91% with the second. |
| Cells requested key frames because delivery was not reported yet. | Copies that play count as delivery. | Measured only with the first quarter. |

**With these it was no better than before.** The table has main video in percent from 3.5 s after the pause, by seed. Even seeds use a reverse proxy, and cfd0df5c has other changes too.

| Build | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| d0705b29 | 96 | 71 | 97 | 94 | 82 |
| cfd0df5c | 97 | 94 | **0** | 92 | 95 |

In seed 3 the headroom ran out 2 s after the pause, before any credit. Main video had not returned when the run ended 6.5 s after the pause, and audio fell to 69%. Where both builds recover, the newer one does so up to 1 s later.
The test's own `reverse_proxy` run fails on cfd0df5c, with 65% of main video and 97.8% of audio. It passed on b25a7312 with the remedies above.
On 586313bf, seeds 1 to 10 have 98, 65, 0, 92, 95, 90, 94, 92, 94 and 97. A `resumeFactor` of 1 gives the same figures, so it neither causes this nor helps there.

**Two estimators of one reserve disagreed.** On 3ac54d2a three of seeds 1 to 8 missed the test's 90% of main video. A trace of seed 2 showed each server's headroom start at 1.2 to 1.6 MB of its 3.6 MB, and end after 1.1 s,
0.6 s before the credit. The pool kept up to half of the floor for the seeds' audio, while the allocator had chosen its groups on the assumption of 35%. The reserve after an interruption is now at most that share.
The table has the mean of main video in the last three seconds, in percent, one run each.

| Variant | 1 | 2 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 97 | 4 | 79 | 95 | 89 | 92 |
| Cells yield the floor in turn, as after a restart | 0 | 0 | 2 | 11 | 0 | 0 |
| Only each cell's first group may exceed its limit, and a `resumeFactor` of 2 | 97 | 92 | 74 | 4 | 0 | 0 |
| A group may begin in the first half again, and a `resumeFactor` of 1 | 97 | 5 | 80 | 92 | 92 | 96 |
| No key frame request while a copy plays | 97 | 40 | 78 | 97 | 92 | 93 |
| Groups that are sent precede paused ones, whose rank had flipped between two ticks | 98 | 70 | 95 | 96 | 93 | 91 |
| 0.6 times the reserve | 95 | 93 | 96 | 96 | 96 | 97 |
| **The reserve at most 35% of the floor** | 97 | 93 | 94 | 97 | 93 | 99 |

**Wrong guess:** that the cells spent too much. Sending less is much worse, since a delivery under four times the floor earns nothing. The cost of the smaller reserve is up to 3 points of audio in the two seconds after the pause.
Seeds 3 and 4 have 97 and 93 with it. Of the new seeds 9 to 16, six pass the test's limits. Seeds 15 and 16 reach 90% of main video only 5 s after the pause (n-stalls2). The order of sent groups helped too, but gained nothing beside the smaller reserve, and is not in the code.

The next steps are an earlier first report, which changes the ledger, and ranking groups across cells: an office earns three times as much for a byte as the other cells' seeds.

## Overload

One server on two cores admitted 7,650 pages on machines. From 5,300 on it shed its members' video to admit more, and then it collapsed. A cell above `cells.max_group_size` that is 60% busy now lets arrivals wait.
In one simulation with inflated costs, admissions stopped at 480 of 600, and the planned video stayed within 11% of its peak. Waiting members still cost their reports, and the console calls their wait `egress_cap`.

## What failed

| Attempt | Result |
| --- | --- |
| Polls of 64 packets in the simulator and the driver | The feed then starves the input, reports are seconds late, and the credit ends: 13% and 17% of main video against 32%, at a quarter of the size with four times the costs. A poll now yields only after the input has had as much time as the last tasks. The simulated polls are unchanged. |
| No key frame request for 0.4 or 1.4 s after a freeze | Worse on two of four seeds, and better on none. |
| No request after a loss if a key frame has arrived since | It removes a second set of key frames, but some cells need that one: better on one seed of five, worse on two. |
| Keeping withheld chunks for 300 ms after a freeze | No gain. It treated the symptom of the weights. |
| Room for key frames also once credit has begun | A cell's main video waited 1.5 s beside ample headroom. |
