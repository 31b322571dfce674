# One allocator for a cell's egress

Figures are simulated unless machines are named. A **bad second** is one in which under 90% of the due audio was on time.

## The problem

The ramp from the floor exists five times, copies are ranked in four ways, and 14 places set levels. Four rounds of local rules did not move the share of random meetings that lose their audio for 10 s.
The target was a quarter of release 1b181d26's bad seconds.

## The choice

`egress.allocator` selects the new policy. **It is off**, because it misses that target, regains video later on machines, and fails the tests below. The cap's accounting, its proof and its random test are unchanged.

| Part | Job |
| --- | --- |
| `allocator.EstimateCapacity` | Derives the budgets from one tick's `Conditions`. Start, pause, failover and restart differ only in those. |
| `allocator.Allocate` | Pays the copies in the order of one `Rank`. It pauses a copy that cannot be paid now, and evicts one that the whole plan's credit could not pay. |
| `tracker/copies.go` | Lists the copies, applies the decisions, and admits by `Allocation.GetRoom`. |
| `cell/allocation.go`, `cell/chunk_scheduler.go` | Measure the conditions, and give each chunk its priority and reserve. |

A language's audio is one more stripe of `stripe.AudioLevel` for `GetRank`. Rewind is one more `Class` after `LeafMainClass`.

## Results

**New workloads.** These are the 34 of 150 to 600 attendees that all three had finished, from `--first-workload 9400001` of `scenarios/sets/full.yaml`. None was used for tuning.

| Relay | Bad seconds | Seconds under 90% main video | Audio, % | Main video, % | Good sessions, % | Egress, % | With `audio_stall` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1b181d26 | 211 | 547 | 90.1 | 30.8 | 15 | 11.4 | 4 |
| 2093b267 | 198 | 477 | 90.9 | 34.0 | 16 | 11.7 | 3 |
| 2093b267 with the allocator | **160** | 494 | 91.7 | 34.2 | **10** | **12.8** | 3 |

The allocator has fewer bad seconds than the default in 15 workloads, and more in 6. It has 76% of the release's. I did not trace its loss of good sessions.

**The main job,** on 2093b267 with `--scale 0.1 --warmup 30s --duration 30s`: 4,000 attendees in six regions, one seed. No run has a bad second or a violation, and all play 100.0% of main video.

| Default → allocator | Egress, % | Mesh egress, % | Targets met |
| --- | --- | --- | --- |
| `all-hands` | 6.5 → 6.5 | 0.69 → 0.70 | 16 of 17 in both |
| `all-browsers` | 7.09 → 7.10 | 1.30 → 1.49 | 12 of 14 in both |

The missed targets are shares of egress, which are set for the full size.

**[On machines](../measurements/pages-per-vcpu.md#the-pause-of-all-servers),** in three pairs of `server-stalls`, audio returns as early as by default. Main video is **55%, 70% and 71%, against 89%, 74% and 89%**. All six runs are invalid by lag.
In the first, the servers sent little for 3 s after the pause, with idle cells. That is not traced. An early prototype also stayed at 78% of main video after `pause-during-move`, with one cell 95% busy.

The committed code has not run `town-hall`, `region-flaps`, `pause-during-move` at full size, or 300 workloads.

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

With `Allocator: true` in `getDefaultEgress` on 2093b267, 15 of the 347 tests of `simulator`, `workload`, `campaign` and `cell` fail. Five are failures of the policy:

| Test | With the allocator |
| --- | --- |
| `TestSplitRegionUsesOneFloorWhileItsFallbackRegionIsCutOff` | **Exceeds the cap for 18.6 s,** against under 1 s (X4). Each half uses its own floor more fully. |
| `TestNeighborsPassOnNoMutedAudioAfterALostNotice` | `cross_region_peer` in one of eight cases. Not traced. |
| `TestRegionWithManySeedsRecoversFromAPauseOfAllServers` | 75% of main video and 98.4% of audio, against bounds of 90% and 99%. It passed on an earlier commit. |
| `TestPagesThatLoseTheirConnectionInABurstPassTheQueueOfHandshakes` | 52% of audio, against a bound of 56% |
| `TestRegionOfWeakUplinksPlaysMostThumbnails` | 98.8% of the picture, against a bound of 99% |

Five unit tests of the first cohort and the ration build the default policy's state by hand, and dereference nil. In five more, a marked failure does not occur: n-move1's video, n-weak1, n-fallback2, n-campaign3 and n-campaign8.
The set changes between commits, so one pass proves little. An earlier commit failed after an early failover, because credit started too late for attendees to dial their backup. No change addressed that.

## Not built

- The tracker still holds both trees and levels. There is no separate topology, and the allocator steers levels only through admission and eviction.
- The scheduler assigns priorities and reserves. It has no queues or deadlines.
- The funding states, the first cohort, the step down and shared congestion still run beside the allocator. No ramp is deleted.
- Audio has its own plan only with the setting.

Next: trace the late video after a pause, fix the failing tests, make the setting the default, and delete the branches that it bypasses. Then keep a small region in one cell after a fault.
