# Key frames that the mesh cannot pass on in time

All figures are simulated.

## Problem

The mesh met its averages, but `rescue-storm` and `congestion-cascade` missed `recovery_s` by up to 12 s. Most bad seconds had
nothing to do with the event. A log of every late chunk, with its requests and refusals, showed one mechanism.

At a switch, the new speaker's key frame can follow the old speaker's periodic one within 100 ms. A relay booked to 67% then
has a backlog of over 300 ms, and a distant speaker has used 210 ms of the 540 already. Every leaf reached its rescue time and
asked the server for chunks that its relay still sent too. So the backlog did not shrink, the bucket ran empty, and
main video fell to between 60% and 95% for that second.

## Method

1,000 attendees in two cells on the links of `home-day`, four of six speakers 169 ms away, a switch every 5 s. That is about
four times the rate of such key frames in the given scenarios. *Storm* has 1% of the top uploaders leave and 1% pause, and
*cascade* is a shortened `congestion-cascade`. Each row is storm seed 1, storm seed 3 and cascade seed 3. A bad second has
under 99% of main video. One run each; a change of one bad second or 0.1 points is noise.

## Options

With 42 s measured:

| Design | Bad seconds | Main | Egress |
| --- | --- | --- | --- |
| Before | 3, 6, 11 | 99.75, 98.28, 97.82 | 6.7, 6.3, 7.7 |
| A relay scans its queue, and sends a notice for what leaves after 420 ms. Consumers cancel what the server sent | 4, 2, 6 | 98.75, 99.01, 98.50 | 8.6, 7.1, 9.3 |
| After 390 ms, and a rescue margin of 45 ms | 4, 9, 17 | 98.26, 98.31, 95.70 | 11.0, 9.2, 11.5 |
| After 460 ms, and a leaf asks only for parity unless it has a notice | 8, 10, 15 | 98.78, 98.07, 97.55 | 7.2, 6.8, 8.0 |
| The same, with a queue for relays ahead of leaves | 11, 4, 10 | 98.65, 99.03, 98.07 | 7.2, 6.4, 8.7 |
| No notices; that queue, and utilization up to 72% instead of 82% | 4, 2, 11 | 99.71, 99.29, 97.85 | 7.8, 7.8, 10.8 |

A scan of the queue sees a chunk only once the relay has it, and the relay's own supplier is behind too. The notices came after
the rescue time. But the manifest arrives about 150 ms before a key frame's tail, so the relay can forecast its queue from it.

With 36 s measured:

| Design | Bad seconds | Main | Egress |
| --- | --- | --- | --- |
| Before | 2, 3, 8 | 99.75, 99.56, 99.25 | 6.2, 7.6, 9.1 |
| Forecast from the manifests, limit 400 ms, and only parity without a notice | 6, 6, 9 | 99.16, 99.45, 98.84 | 7.6, 8.0, 9.1 |
| The forecast with the usual rescue | 1, 1, 5 | 99.60, 99.71, 99.37 | 8.4, 8.5, 10.3 |
| And a noticed copy is queued last | 0, 1, 5 | 99.83, 99.82, 99.50 | 7.7, 7.7, 9.2 |
| Variant: a rescue margin of 45 ms | 1, 2, 5 | 99.84, 99.82, 99.53 | 8.6, 8.7, 11.4 |
| And a `Nack` for lost rescues, and a cell lends 10% of its rate even when busy | 0, 1, 4 | 99.85, 99.83, 99.61 | 7.1, 7.7, 9.5 |
| Variant: a copy without a `Cancel` is sent at 470 ms instead of 530 | 3, 1, 6 | 99.37, 99.81, 99.56 | 7.4, 8.1, 9.7 |
| And the switch waits for the old speaker's last frames; limit 380 ms; no notices in a busy cell | 0, 0, 1 | 99.88, 99.88, 99.75 | 8.1, 8.3, 9.5 |
| And utilization rises a third as fast in a shortage, and falls twice as fast (kept) | 0, 0, 2 | 99.88, 99.89, 99.73 | 8.3, 8.2, 10.0 |

- While a noticed copy kept its position, it left just before its `Cancel` arrived, and took the time that the forecast had
  given to later chunks.
- The log then explained only half of the last bad second. The rest were frames of the previous speaker that arrived
  on time, at 480 to 540 ms, after the channel had changed its stream.
- The 10% loan is for a backup cell with 17 members. It was demoted for 20 s while its busy siblings kept all of their rate.
  Neither it nor the `Nack` was measured alone.
- The slower utilization lowered audio arrival at p99 in five of six pairs of runs, by up to 18 ms, and upload in five. It
  changed no recovery by more than 2 s.

## Where notices do harm

The first version also sent notices for thumbnails, within sites and in cells without spare budget. It lowered the picture of
`starved-region` from 95% to 89%, and main video of `field-offices` from 94% to 90%. Notices now cover only main video to
other sites, while the plan takes under 30% of the allowance.

A `Cancel` for thumbnails alone cost `field-offices` 2 points of main video and `starved-region` about 6 of thumbnails. The
unconfirmed reading: a slow stripe whose chunks are all canceled seems stalled, and is leased.

A relay could also send false notices, and its consumers spent their share of rescues without ever reporting it. A notice now
counts only from the stripe's supplier, and toward a `SlowFault` as a rescue does.

## One rescue for a site

In `field-offices` rescues took 7% to 10% of egress. The member that feeds an office asked 45 ms before its consumers, which is less
than a round trip, so all eight asked too, over one 5 Mbit/s link. Region `inland` at scale 0.25:

| Design | Egress | Main |
| --- | --- | --- |
| Before, two seeds | 17.4, 17.1 | 94.6, 94.9 |
| A member leaves the rescue to its supplier in the site, and packets within a site are paced four times as fast | 11.0, 12.6 | 98.9, 98.3 |
| The same, except after a loss on the link to that supplier (kept) | 14.1, 12.6 | 95.8, 97.9 |

In a version with the harmful `Cancel`, the faster pacing alone gave 17.6% egress and the single rescue alone 12.4%. Added to
the single rescue, the pacing lowered late main video from 1.6% and 1.3% to 0.7% and 1.0%.

The second row made 0.03% of main video late on the links of `all-hands`, with bad seconds in small regions: a chunk that was lost
twice within a site waited, and so did the members below. After a loss on the link, a member now asks at the usual time.

## The longest merges

Leases of over 1.5 s after a storm had one cause: the tracker named another attendee that had just vanished, and the dial took
1.2 s to fail. The first replacement of a supplier now has 500 ms. On the seed that showed it, the longest lease fell from 1.8 s to 1.2 s.
In a storm in Europe at scale 0.4, `merge_p99_ms` fell from 1,677 to 998.

## Result

Seeds 6 and 7 were not tuned on.

| Run | Main before | Main after | Recovery before | Recovery after | Egress before | Egress after |
| --- | --- | --- | --- | --- | --- | --- |
| Storm, seed 6 | 99.72 | 99.91 | 12, 11 s | 0, 0 s | 8.1 | 8.9 |
| Storm, seed 7 | 99.49 | 99.86 | 13, 15 s | 0, 0 s | 6.7 | 8.4 |
| Cascade, seed 6 | 98.27 | 99.55 | 0, 6, 4 s | 0, 4, 4 s | 10.7 | 11.2 |
| Cascade, seed 7 | 98.93 | 99.69 | 0, 4, 8 s | 1, 0, 7 s | 7.5 | 9.6 |

The given scenarios, on f9b0c46 or just after it, with a warmup of 30 s:

| Run | Recovery |
| --- | --- |
| `rescue-storm`, South America and Oceania at full size | All 0 s. South America had 7 s before |
| `congestion-cascade`, South America at full size | 0, 0, 1 s |
| `congestion-cascade` at scale 0.05, seeds 5, 33, 34 | At most 1 s |
| The same, seed 32 | **4, 14, 8 s** |

The cost is 0.5 points of egress on `home-day` (Europe at scale 0.1), 0.7 on `screen-share` and 1.1 on `rescue-storm` (South America).
`all-hands` costs no more.

Seed 32 fails in its regions of 100 and 150 attendees. Their seeds take a quarter of the budget, and the rest does not cover two
key frames in a row. Notices up to a plan of 60% of the allowance instead of 30% did not help: on eight such runs main video
was lower in seven, and `field-offices` fell to 93.1% and 97.5%.

## Not built

- Booking thumbnails at a lower cost than main video. By calculation it shortens a key frame's drain by only 10%.
- Delaying a switch that follows a key frame. With no overlap, the layout has no time to spare ([layout.md](layout.md)).
- Moving members between cells. A cell of 150 that loses its best uplinks still demotes a few members for about 6 s.

## At full size

On 1a506c5 with seed 811, every recovery of `rescue-storm` is 0 s, where e78aca8 had 7 and 15 s on another seed. `congestion-cascade` has 1, 15 and 15 s, all
of it in East Asia: its egress reached 31% and 28% in a second, refusals followed, and main video fell to 84% and 67%. It then rose by about
2 points a second. The runs of one region that guided the changes had used South America and Oceania, and did not show this.

## A still screen

**Problem.** With one 300 kB frame every 10 s, working suppliers were reported as silent on 9 of 12 seeds. The egress budget was suspected,
wrongly. The consumer leased the stripe while the supplier's uplink was busy, received the rest of the frame from the server and canceled it at
the supplier. The supplier then had nothing to send, so nothing could end the stall before it was reported.

**Options.** Exempting announcements during a large frame's grace would blind the check for an encoder whose key frames renew the grace all
the time. Ending the stall at each cancel would hide a stalled supplier of moving video. So one isolated frame, with no announcement for 250 ms
after it, is no evidence, and two in a row are.

**Result.** No such report on 20 seeds. Four of them have other reports: replacements that a NAT makes unreachable, and one LAN supplier that
was silent for 233 ms.
