# Admission by plan

This replaces the design in [admission.md](admission.md). [egress-conservation.md](egress-conservation.md) describes the budget.

## The problem

A cell deferred joins while it was saturated, and it learned that from its own refusals. Admitted attendees without a supplier asked for
rescues, the rescues starved the seeds, and nothing was delivered that could raise the budget. That state lasted.

## The design

The tracker admits a member only if the plan has a supplier for its audio. The others wait in order, request nothing, and are told why.
[docs/design/protocol.md](../../docs/design/protocol.md#admission) has the rules.

## Figures

All are simulated at full size. The runs are of several commits near the end of the change, and most are shorter than the scenario.

| Scenario | df5f54c | After | Target met |
| --- | --- | --- | --- |
| `one-megabit`, 4 seeds | 23% audio | Egress 12.2% to 13.7%, audio 100%, picture 98.9% to 99.9% | Picture on 2 of 4 seeds |
| `thin-opening`, 3 seeds | 80% egress, 3% audio | Audio 99.997% or more, picture 97.7% to 99.3%. Egress 10.2% and 10.5% in the two full runs. Main video from 40 s in the last two. | Picture on 2 of 3 seeds |
| `cold-burst`, 2 seeds | First audio 8.6 s, first video 10.2 s | 3.8 to 4.0 s, and 5.4 to 6.5 s | First audio and video |
| `uplink-outage`, 2 seeds | 1% audio to the end, over the cap | Egress 19%, no violation, audio from 17 s and 22 s | No: 13 s |
| `region-restart`, 3 seeds | 29 windows over the cap | No violation, audio from 19 or 20 s, main video from 25 to 28 s | No: 16 s and 20 s |

## What was tried

| Change | Result |
| --- | --- |
| Planning the whole allowance | `one-megabit` collapsed to 64% audio. |
| Room for control and repairs, without a backoff | One of four seeds had 94.5% audio. The plan now shrinks by up to half while audio cannot be paid. |
| A backoff that takes nobody's audio | The plan stayed at twice the allowance in `firewalled-offices`. Dropped answers made TCP attendees reconnect, and 6 to 11 windows exceeded the cap. Reverted. |
| A fan-out of 2 on weak uplinks | Collapsed. |
| Audio trees that deepen 2, 4 or 8 times as fast as those of the picture | 4 was best for `one-megabit`, and 8 lost up to 5% of the picture. With 4, one seed of `uplink-outage` relapsed. 2 is kept. |
| Measuring every relay again every 5 s | The packet trains cost up to 6.6% of the picture. Relays are measured every 30 s. |
| Audio only for newcomers while many wait | Best for `uplink-outage`. Audio earns too little, though: `cold-burst` had first audio at 8 s, `region-restart` stalled, and `firewalled-offices` stayed at audio for 55 s. Kept only where upload is short. |
| All video for the first quarter, always | `cold-burst` gained 0.8 s. In `region-restart` the seeds displaced audio, which came 3 s later. Now only where the allowance pays for them. |
| Admitting the first 80 of each cell although control is dropped | Their directives were dropped too, and a burst of 4,000 delivered half as much. Rejected. |
| Audio rescues never paced | `uplink-outage` stalled on both seeds. They are now unpaced only while the cap leaves the pool's whole depth. |
| Splitting a region by all its attendees | Three cells needed three sets of seeds from the floor. A burst of 4,000 had 39% egress, and with 7,000 joins in 15 s, 45% on TCP, half still waited 15 s later. |
| Splitting it by admitted attendees only | Both were cured, but a restarted region merged its cells and stalled for a second. Waiting members now count up to 1,000 in a cell. |

## What remains

- With 4,000 joins in 1.5 s, 30% on TCP, egress is 23.9% of delivery from the third to the fifth second, and control alone is 12.6 points.
  A shorter or earlier measured time would exceed the ratio of the whole meeting.
- A waiting attendee costs about 130 B/s, half of its part of the floor.
- Uplinks of 500 kbit/s relay nothing.
- [growth-after-an-outage.md](growth-after-an-outage.md) has the later work on `uplink-outage`, `region-restart` and attendees that hear no peer.
- Workloads 17, 43 and 74 throttle many downlinks, and have 18, 13 and 3 windows over the cap on f2c6831. The last two also stall. TCP resends are an untested guess.
- `TestLargeFramesOfAStillScreenFailNoSupplier` fails: a running supplier is reported as silent on one stripe. I guessed that the budget had
  refused a seed's chunk, but the cell had refused none.
