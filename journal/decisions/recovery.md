# Recovering from storms, large frames and outages

All figures are simulated, one run each unless they say otherwise. The later work on late key frames is in
[key-frames.md](key-frames.md).

## Problem

The mesh met its averages but missed `recovery_s` by up to 15 s, and screen shares lost 15% of their main video.
The guess was late key frames. Logging each late chunk and each demotion showed otherwise: after 1% of the top
uploaders paused, the tracker demoted 29% of a cell while the region spent 9% egress.

## Storms

Europe at scale 0.1 on `home-day` links; 1%, then 2% of the top uploaders leave, then 1% pause.

| Change | Egress | Main | Longest recovery |
| --- | --- | --- | --- |
| Before | 6.5% | 90.5% | 12 s |
| The cap at 60%, to see whether the budget is the limit | 9.9% | 99.99% | 0 s |
| The same, and utilization rises during a shortage while vacant quotas are freed | 5.3% | 99.98% | 0 s |
| The cap at 25%, and cells lend their unused budget ([floor-lending.md](floor-lending.md)); two seeds | 5.0%, 9.0% | 99.93%, 99.89% | 0 s |

The top uploaders are nearly all in the cell with the highest utilization, so one cell took the whole storm with
a third of the region's budget. An attendee now carries at most 12 Mbit/s instead of 16, which more cells reach,
so that their relays are alike. With every speaker 169 ms away that cost 0.7 to 1.7 points of egress on three seeds,
in a version that also counted less supply; the shipped one was not measured apart.

A cell that has lost all its strong members stays at 15% egress until others join. Moving members between
cells would repair that, and was not built.

## Cascades

A rescue waited for the stripe's mean lag, so that a chunk that is late at the source still takes the mesh. A
congested supplier raised that mean to 270 ms, and the rescues came too late. Bounding it at 140 ms cut late main
video from 0.27% to 0.09%, and the longest recovery from 11 s to 4 s (Oceania at scale 0.35, with the cap at
60%). The change of utilization above was in the same run.

The worst run was a shortened `congestion-cascade` at scale 0.25 on a0227f6: South America, with 750 attendees, had 90.6%
of its main video. An earlier run at scale 0.05 fell to 5% there for a second. It led to the next section, and was not repeated after it.

## A storm that the mesh made itself

On a busy mesh, two key frames in a row emptied the bucket. Chunks then arrived late but steadily, which counted as a
stall: 157 suppliers were reported within 250 ms, 150 of 750 attendees were demoted, and main fell to 65% for seconds.

750 attendees, speakers 130 ms away, and twice 1.5% of the top uploaders choke. Main on time, by seed:

| Version | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 99.64 | 99.44 | 96.79 | 99.71 | 99.61 | |
| Utilization stops at 68% while budget is spare | 97.52 | 98.93 | 99.35 | 99.80 | 99.13 | |
| Instead: a late chunk on a path without a queue is no stall, and the plan may exceed the allowance for 2.5 s | 98.69 | 98.95 | 98.84 | 99.74 | 99.68 | 99.38 |
| And a member that loses its neighbor may overbook the server in that time (kept) | 99.59 | 97.24 | | 99.69 | | 99.72 |

The lower utilization made fewer chunks late, but filled the server's plan, so the storm demoted more members. The
first row also lacks the standby loans of the later budget. Runs of one design differ as much as these rows do: the
kept changes remove a mechanism that the logs showed, and their gain on the mean is not established.

## Greedy attendees

With 20% greedy, attendees on TCP lost their main video. A greedy client hovered at half of its share, where it
counts as normal. Refused requests now count too: main rose from 98.94% to 99.87%. One attendee that had failed
over still lost half its audio to the greedy clients of its backup server; their audio now comes last there.

## Large frames

`screen-share`, one region at scale 0.17. Its key frames have 300 kB.

| Change | Main on time |
| --- | --- |
| Before (all regions at scale 0.05) | 84.4% |
| Uplinks are booked by the largest frame's drain time, not only by the mean rate | 98.6% |
| The server queues what its budget or a TCP connection cannot take yet | 99.5% |

With a still screen and one such frame every 10 s, a third of the frames was never played: weak uplinks need over
800 ms, and the next key frame is as large. With the age limits extended for a large frame, a tenth is not,
but 48% are on time instead of 55%.

## Starting and restarting

The budget grows only from delivery, so a crowd has to be admitted in steps.

| Seen | Cause | Fix | After |
| --- | --- | --- | --- |
| Main collapses 6 s after the start (600 attendees, distant speakers) | Seeds were added on a forecast seconds ahead of the budget, and starved the others | Load is added only up to the earned budget | Main during the warmup 81% instead of 77%, mean of 5 seeds |
| 1% to 4% of attendees at thumbnails for a minute | The attendee waited 20 s after any failure, and the wait for a key frame failed its next try | The long hold needs loss or a queue on its own link; 3 s after a rise do not count | 0.01% on 3 seeds |
| Joins deferred for 45 s (`starved-region`, India at scale 0.12) | The hold for main video also withheld thumbnails, so the cell seemed saturated | The hold applies to main video only | Everyone has audio after 40 s instead of 52 s |
| 18 s without audio after 5,000 attendees paused for 4 s | Their leases, TCP dials and refusals spent the floor, so they timed out and began again | No leases after an outage; waiting attendees count toward the floor | 13 s |
| The same | Joins had 10% of the budget, although each pays for itself in seconds | 30% | 8 s |

The first two runs of that pause also broke the cap, in 54 and 9 windows: attendees reported delivery from before their
suspend. Such reports now earn nothing.

## The floor at a low media rate

1,040 attendees of `few-agents` with 100 kbit/s main video broke the cap of the whole meeting: 34.9%, with every
region inside its floor. The first fix shrank the floor with the rate; [meeting-cap.md](meeting-cap.md) has the one that replaced it.

| Floor | Egress | Audio | Audio at 300 kbit/s |
| --- | --- | --- | --- |
| Fixed | 34.9% | 97.1% | 100% |
| Governs up to 35 attendees at any rate | 21.7% | 69.7% | 99.2% |
| Up to 70 | 22.2% | 77.7% | 100% |

At 100 kbit/s the audio of the 30% without UDP alone costs about the whole cap, so both cannot be kept.

## 65,000 from nothing

See [admission.md](admission.md).

## Few public addresses

`wifi-everywhere` has 18% behind carrier NAT and 2% with a public address. The guess was that Wi-Fi stalls cost its egress, but
rescues and leases were 2 points of 16. The public addresses were all at their 12 Mbit/s, and the server fed the rest.

| East Asia, 5,000 attendees | Egress | Main |
| --- | --- | --- |
| Before | 16.0% | 98.0% |
| Public addresses carry up to 20 Mbit/s where they are too few | 11.1% | 99.96% |

In a cell of 40, the first trees kept all of that upload as vacant quotas, and egress stayed at 24%. Freeing those while the
server feeds a symmetric NAT gave 3.1% to 4.3% on four seeds. With both, other regions on new seeds have 11.0% (13,000 attendees) and 13.1% (2,000).

## The cascade in East Asia

No change was made for the recovery of 15 s, and its cause was not isolated: it no longer appeared after the rewrite of the budget and
the work on [narrow downlinks](narrow-downlinks.md). East Asia at full size recovers within 2, 1 and 2 s on three seeds, at 6.0%, 5.6% and
6.1% egress. India and South America recover within 1 s. All regions were not run together.

## Second losses

A lost `Nack` or resend left the chunk to the server's last-moment rescue: a test with 2% loss skipped a frame on 10 of 20 seeds.
Asking the supplier again made it pass on over 100.

Only the first replacement of a supplier had the 500 ms dial timeout. Giving it to all replacements was worse: members were found
unreachable sooner, and lost main video on 5 of 80 seeds. Two replacements have it now.
