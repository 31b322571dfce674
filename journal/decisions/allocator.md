# One allocator for a cell's egress

Figures are simulated unless machines are named. A **bad second** is one in which under 90% of the due audio was on time.

## The problem

In release 1b181d26 the ramp from the floor exists five times, copies are ranked in four ways, and 14 places set levels. Four rounds of local rules did not move the share of random meetings that lose their audio for 10 s.
The target was a quarter of that release's bad seconds.

## The choice

The allocator is the only policy. Commit 8448cb27 is the last with both, behind `egress.allocator`. The cap's accounting, its proof and its random test are unchanged.

| Part | Job |
| --- | --- |
| `allocator.EstimateCapacity` | Derives the budgets from one tick's `Conditions`. Start, pause, failover and restart differ only in those. |
| `allocator.Allocate` | Pays the copies in the order of one `Rank`. It pauses one that waits for a key frame and cannot be paid now, and evicts one that the whole plan's credit could not pay. |
| `tracker/copies.go` | Lists the copies, applies the decisions, and admits by `Allocation.GetRoom`. |
| `cell/allocation.go`, `cell/chunk_scheduler.go` | Measure the conditions, and give each chunk its priority and reserve. |

It replaced the ration, both backoffs, the deficit, the tracker's ranking, shedding and overbooking, and the priorities of members that precede a burst.

Three unit tests went with those mechanisms. `TestCellWithoutCreditHasRoomForTheCopiesThatEarnIt`, `TestLowerPrioritiesLeaveThePlanReserve` and `TestControlTrafficLeavesMostOfTheFloorToAudio` hold their behaviours in the allocator's terms.

## Results

**New workloads:** 16 of 150 to 400 attendees from `--first-workload 9600001`, none used for tuning. The allocator has fewer bad seconds in 10, and more in 4.

| Policy | Bad seconds | Seconds under 90% main video | Audio, % | Main video, % | Good sessions, % | Egress, % | With `audio_stall` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The old one, 8448cb27 | 130 | 186 | 88.1 | 37.3 | 9 | 10.6 | 4 |
| The allocator, 48b24c7c | 106 | 187 | 89.5 | 40.2 | 9 | 11.4 | 2 |
| 01eff09a, with later changes here and in the control traffic | 105 | 185 | 90.2 | 39.9 | 5 | 11.1 | 4 |

That is far from a quarter. The last row's fewer good sessions are not traced.

**`pause-during-move`** at full size, with `--reverse-proxy --virtual-machines --region india --seed 9701 --duration 27s` on 01eff09a, **misses its target** of 19 and 22 s.
Audio has 90% from 20 s. Main video has 80% from 22 s, and 87% at the end. `rescue_priority` is 21,825, and was 9,110 for the release on the scenario's own seed. That is not traced.

**On machines,** `server-stalls` with 4 vCPUs for each server alone had 90% of audio and of main video from 22 and 24, 22 and 23, 22 and 28, 22 and 24, and 23 and 47 s. The pause begins at 20 s, and the target is 23 and 26 s.
Release 1b181d26 had 34 and 42, 39 and never, 27 and 33, and twice 24 and 46 s. All runs are invalid by lag, and include other changes of the control traffic.

## Why its first version regained video late

It lost to the old policy on machines (55% to 71% of main video against 74% to 89%), and had fewer good sessions (10% against 16%). A trace of every tick showed these causes.

| Wrong estimator or state | Effect | Remedy |
| --- | --- | --- |
| `GetAffordableRate` lacked a window's second limit, which counts rising credit | Just as credit arrived it forecast no rate beside 11 MB of headroom, and every copy lost a key frame interval. | Both use `getRisingLimit`. |
| A copy that was being decoded could be paused | A dip of one tick cost a key frame interval. Full quality has no stripe of the picture, so it cost the picture too. | `Copy.IsPlaying`. The priorities of chunks decide which copy breaks. |
| The efficiency counted the cell's own pauses as loss | After 10 s it fell to 0.08, and all seeds were evicted. | It is measured against what was sent and decodable. |
| Without credit, no room was left for copies that earn it | 1,460 members with ample upload had only audio for 15 s. | The plan keeps `startShare` of the floor for them. |
| Admission with only audio began while the first cohort's credit was due | It paused that cohort. | Not while the plan is held. |
| Only large subtrees caused a request for key frames | Single members waited 2 s beside 9 MB of headroom. | `isKeyFrameUseful` |
| The break-even rate assumed a floor, which the whole meeting's limit lacks | 1,040 attendees at a low rate lost all video and a fifth of their audio, at 28% egress. | Under that limit every large copy earns. Two regions that I read then had all audio and 70% at full quality. |

The first six were measured together, one run each:

| Run | Old policy | First version | With them |
| --- | --- | --- | --- |
| `pause-during-move` at scale 0.4, main video | 30% | 2% | 40% |
| `stalls-none` at Go live, good sessions | 97% | 84% | 97% |
| Many seeds, main video 1.5 to 4.5 s after a pause, by second | 24, 59, 87% | 22, 54, 80% | 58, 88, 91% |
| 15 workloads, bad seconds | 110 | 73 | 78 |

Later changes, each alone:

| Change | Gain |
| --- | --- |
| No admission while attendees return without sessions, as in the old policy, and absent members count as possible delivery | Main video after a restart of all servers: from 5 s after the audio to the same second, on other seeds |
| No key frame request early in a burst of joins | 10 bad seconds in four seeds of `cold-burst-browsers`, against 13; the old policy has 9 |
| Paused audio ranks below the audio of earlier members | Pages that return in a burst: 50% to 55% of audio |
| No new video that earns nothing while planned chunks wait (`IsFull`) | It replaces the backoff. That test then passed its bound of 56%. |
| Room for earning video only at 4.5 times the break-even rate | 204 to 192 bad seconds in 24 workloads, measured at 4 times. That is within the noise. |
| A margin for a second speaker where audio is most of the floor | 150 who cannot share lost up to 9% of 3 s of audio in 5 of 12 seeds, and now in none. The margin had been a share of what audio leaves, which is nothing there. That was also the cause of n-split1. |

**A split region** exceeded the cap for 18.6 s, because the allocator fills a floor that the old policy left partly unused. While the link to the fallback region is down, each side now cedes half of the floor if a quarter of the attendees are not with it.
Ceding only at home left 3.4 s. Ceding 70% there held the cap, but cost the home region its main video.

## The gain of each step of the first version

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
| Evict after 0.5 s instead of 2 s while chunks wait | Members that move between cells lose their level before their income follows: 98.7% of main video in a failback, and 163 new links for 150 moves. |
| Pay every single member's picture beyond the pacing | It took audio where members wait. It applies only while none does, and the meeting has no limit. |
| Leases on TCP leave the plan's reserve after a pause, which is reported at once | Main video returned later in both of two seeds. |

## Ramps that could not be deleted

| Ramp | Without it |
| --- | --- |
| The step down | `deep-cascade` at scale 0.4 has 54% and 59% of the picture, against 89% and 87%. Its limit on the server's load alone gains nothing (90% and 87%). |
| Deferred single feeds | Equal on 24 workloads and four bursts. But the floor carries the audio of 164 instead of 170, a restart opens 113 links, and a throttle costs more audio. |
| Admission with only audio | Equal on those too. But firewalled offices behind a reverse proxy have 36% of main video after a failover, against a bound of 80%. One seed. |
| Shared congestion | Throttled regions of 400 and 500 pages have 46% and 70% of their audio, against a bound of 90%. The allocator divides the servers' egress, and that loss is in the pages' downlinks. |
| The first cohort's choice of seeds and shedding | `cold-burst-browsers` at scale 0.2 has 82% and 79% of its audio in 8 s, against 91% and 60% with it (seeds 9471 and 9472). That is within the noise, so **it may be deletable.** It was built for 13,000 and for reverse proxies, where this was not run. |
| The four funding states | Not tried again. |

So **the constants did not halve.** Named numeric constants without enumerations are 367 in the release's `cell`, `tracker` and `egress`, and 359 now, beside 23 in `allocator`. The ramps that were deleted had about 30, and other work added some.
Most belong to sites, uplinks, viewers and the cap's accounting, which no allocator replaces.

## What remains

- The tracker still sets the levels and reads the budget for its lag targets. The allocator steers levels only through admission and eviction.
- The scheduler assigns priorities and reserves. It has no queues or deadlines.
- **A cell that is short of processor time stays so.** On machines, a failover or a move made its seeds late. Every page then asked for audio: 20,000 to 55,000 rescues and up to 95,000 refusals a second in one cell. [That is fixed](late-cell.md).
- After a pause of 2,400 pages' servers, control messages, leases and the backfill of single members spend the headroom within 0.5 s. The seeds' key frames then wait 2.5 s for the windows to move on.
- A member that falls from main video to thumbnails has no picture until the next key frame. Campaign seeds with a return from the fallback region are near their bounds for that reason.
- Among 150 who cannot share, 3 of 11 further seeds still have one second with 88% to 98% of the audio without any fault. The old policy has one such seed. Four have 1 or 2 s at 90% to 95% after a split.
- In workloads, the rest of the loss is members scattered over cells, queued handshakes, and audio that exceeds the floor.
- `region-flaps` and 300 workloads have not been run on the allocator. [India of `town-hall`](waiting-room.md#india-of-town-hall) has.
