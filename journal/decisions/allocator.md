# One allocator for a cell's egress

All figures are simulated. A **bad second** is one in which under 90% of the due audio was on time.

## The problem

The ramp from the floor exists five times, copies are ranked in four ways, and 14 places set levels. Four rounds of local rules did not move the share of random meetings that lose their audio for 10 s.
The target was a quarter of release 1b181d26's bad seconds.

## The choice

`egress.allocator` selects the new policy. **It is off**, because it misses that target and fails the tests below. The cap's accounting, its proof and its random test are unchanged.

| Part | Job |
| --- | --- |
| `allocator.EstimateCapacity` | Derives the budgets from one tick's `Conditions`. Start, pause, failover and restart differ only in those. |
| `allocator.Allocate` | Pays the copies in the order of one `Rank`. It pauses a copy that cannot be paid now, and evicts one that the whole plan's credit could not pay. |
| `tracker/copies.go` | Lists the copies, applies the decisions, and admits by `Allocation.GetRoom`. |
| `cell/allocation.go`, `cell/chunk_scheduler.go` | Measure the conditions, and give each chunk its priority and reserve. |

A language's audio is one more stripe of `stripe.AudioLevel` for `GetRank`. Rewind is one more `Class` after `LeafMainClass`.

## Results

@RESULTS@

## The gain of each step

These are the 40 workloads of 150 to 1,000 attendees on which the policy was tuned, without their last 8 s. Unrelated changes move the sum by about 15 s.

| Policy | Bad seconds | Audio, % | Main video, % |
| --- | --- | --- | --- |
| Release 1b181d26 | 406 | 78.9 | 23.1 |
| The default policy, with the audio reserve below | 403 | 78.8 | 20 to 21 |
| One ranking, and pauses | 376 | 79.3 | 25.8 |
| + Audio first unless it exceeds the floor; video earns only above the region's break-even rate | 326 | 82.0 | |
| + Joins get only audio after 4 s without credit | 307 | 83.0 | 24.2 |
| + Pauses only while the plan is held or audio is refused; the changes for failing tests (**as committed**) | 328 | 81.7 | 23.1 |
| For comparison, `egress.cap` of 20 | 146 | | |

With the cap lifted, 36% of the release's bad seconds remain. So **a better division of the budget alone is unlikely to reach a quarter** on these workloads.
In the runs that I read, the remaining loss came from members scattered over cells, from the fallback region's minimum share of the floor, from queued handshakes, and from audio that exceeds the floor.

## What failed

| Attempt | Result |
| --- | --- |
| Pause in any tick that is short | It oscillates, and each pause costs a key frame interval. So `CanPause` is rare, and a paused copy resumes only with a reserve. |
| The allowance plus the headroom, divided by a horizon | It counts the advanced floor twice. `GetAffordableRate` examines the windows instead. |
| Audio first from the start of a burst | Credit starts later: `cold-burst` at scale 0.2 went from 2 to 4 bad seconds, and from 97% to 93% of main video. So the old first cohort stays. |
| Joins get only audio after 150 ms | 303 against 324 bad seconds on 39 workloads, but it delays the first credit of healthy bursts. |
| Fewer uplink measurements while audio is first | Joins deadlock. |
| A reserve for audio in each window | 311 against 314 bad seconds without it. Deleted. |
| Keep 70% of the floor for audio until each window ends | Large cells never earned: 37% to 69% of main video with many seeds. It needs both 35%, and sending an earning group that begins in the first half of its limit. |

## The default policy's audio reserve

Three changes apply without the setting, while a ration has only the floor: the second audio path ranks after video, the primary seeds' rate is reserved, and dropped control messages do not end the plan.
A prototype measured each alone after a pause of all servers, from 58% of the audio: 85%, 72% and 53%. I did not repeat that for the committed code.

## Failing tests

@TESTS@

## Not built

- The tracker still holds both trees and levels. There is no separate topology, and the allocator steers levels only through admission and eviction.
- The scheduler assigns priorities and reserves. It has no queues or deadlines.
- The funding states, the first cohort, the step down and shared congestion still run beside the allocator. No ramp is deleted.
- Audio has its own plan only with the setting.

Next: fix the failing tests, make the setting the default, and delete the branches that it bypasses. Then keep a small region in one cell after a fault.
