# How fast a region grows from its floor

This continues [admission-by-plan.md](admission-by-plan.md). All figures are simulated at full size. Most runs have a shortened warmup, and each is one run.

## The problem

`uplink-outage` had its audio back after 17 to 22 s against a target of 13 s. `region-restart` had audio after 19 s against 16 s, and main video after
23 to 28 s against 20 s. The links return at 7 s in the first and the servers at 10 s in the second.

## The fastest ramp

Until a window's credit passes its floor, a region of 6,000 to 7,000 may send about 3.4 MB/s, and restarted servers less for 4 s.

| Step | Cost | Time |
| --- | --- | --- |
| Probe, handshake and join of 7,000, of which 350 on TCP | 4.3 MB | 1.7 s, in `region-restart` only |
| Audio and the picture for 6,000, at 440 bytes each, beside 1.3 MB/s of seeds and `Status` | 2.6 MB | 1.3 s |
| From an admission to its credit: dial, key frame, playout and report | | 2 s |
| Until that credit counts for the windows that are already spent | | 0.8 s |
| Audio for those on TCP, which alone needs 3.4 to 6.6 MB/s | | 0.6 s |

The steps overlap in part, since the first members earn while the last ones join. That gives about 4.7 s for `uplink-outage` and 5 s for
`region-restart`. Both targets allow 6 s, so at most a quarter of the floor may be wasted.

## Where the seconds went

A count of control bytes by message type, and of the ticks in which admissions had no budget, showed these.

| Cause | Size | Change |
| --- | --- | --- |
| Promotions were not paced, and uplinks were booked to 82% as soon as nobody waited. The mesh collapsed a second time. | 4 s | Promotions share the admissions' budget. Weak uplinks stay at 55% and at the picture while the mesh grows. |
| Rescues and leases outranked admissions, and one second of a lease costs as much as 50 of them. | 0.5 to 3 MB/s | Admissions have the priority of audio rescues. While they lack budget, only members that supply a relay ask. |
| `Status` for everybody, once a second | 0.6 to 0.8 MB/s | Every 3 s while the mesh grows |
| Admission in the order of joins built trees on weak relays, and the strong ones still had the rate of the outage. | Lags of 278 ms | The queue is sorted by the highest uplink ever measured, and an admission measures again. |
| The head of the queue was members on TCP, and a tick gives up after 48 failures. | Half of the admissions | They come last. In a burst of 4,000 that alone took audio in the fifth second from 42% to 63%. |
| Each level waited for a visit of the optimizer, every 3 s. | Up to 6 s | A pass of its own, limited by bytes |
| A join after an outage got a `WaitAction`, which reset its measured uplink. | 1 MB | No directive for an arrival |
| With one probe reply, 170 symmetric NATs rejoined as cones, and ended on the server. | 40 MB/s for over 15 s | The attendee remembers its NAT. |
| 3% of the attendees with UDP tried TCP in every second of the outage. | Up to 0.7 MB/s | They spread over 2 minutes instead of 30 s. |
| Video seeds ran for 50 members. | 0.8 MB/s | One seed of each stripe, and an eighth of the cell below it |
| The efficiency compared today's levels with the delivery of 2 s ago, fell to 0.4, and shed the seeds that were about to earn. The same lag declared false collapses. | 1 to 2 s | Both use the least expected delivery of the last 3 s. |
| Suppliers that were suspended during the outage were the strongest. | Not measured apart | A collapse ends those verdicts. |

`saved_share` missed for another reason. The speaker resent its last 2 s from the oldest chunk, so it always worked on chunks that were about
to be late. From the newest, the share is 99.95% to 99.98% on six seeds instead of 99.73% to 99.76% (at scale 0.002).

## What failed

| Attempt | Result |
| --- | --- |
| Attendees keep their links while all servers are down, and the new trackers adopt the trees | Worse: 57% and 87% of the audio at 18 s. The adopted seeds took the floor of the restarted servers, the joins took 4 s, the adoptions expired, and the cells collapsed. It would need seeds that wait for their trees. |
| The picture at admission also on weak uplinks | Audio at 13 s was 99.9%, but only 60% at 10 s, which is near `audio_stall`. |
| Leaving the joins' control bytes out of the plan, and no backoff under a small plan | In a burst with 30% on TCP, video seeds took what the handshakes left. 5% had audio instead of 28%. |
| All video for early members, with the server free to send several copies | Offices took five to seven copies of the thumbnails, and no relay got one. Egress was 28% to 54% of the delivery. |

## A third that hears no peer

`TestAudioSurvivesAThirdThatHearsNoPeer` failed on 9 of 20 seeds. I first blamed the retry hint, which had grown to 630 ms for audio. With hints
under 100 ms, 6 of 18 seeds still failed. The healthy two thirds had lost nearly all main video for 2 s, and with it the credit. Their suppliers
were replaced by members that heard nobody either, since the tracker needed two failed dials to know. The attendee knows after 0.4 s, and now says so.
Then 1 of 18 failed, and 1 of 5 on a later commit: the server gave the isolated members thumbnails while its credit was about to fall. On a busy
server they now drop to the picture.

## Results

The seeds here were not used for tuning. `uplink-outage` ran just before b31bb5b's last rebase, and the others on b31bb5b.

| Run | Result | Target met |
| --- | --- | --- |
| `uplink-outage`, seed 7001, 25 s | Audio 99.998% from 13 s, picture 99.66% from 20 s, egress 18.4% | Yes |
| `region-restart`, seed 7001, warmup 10 s, 22 s | Audio 100% from 16 s, main video 99.98% from 20 s, `saved_share` 99.945%, egress 6.3% | Yes |
| `one-megabit`, seeds 7001 to 7003 | Audio 100%, picture 99.83% to 99.87%, egress 12.9% to 14.4% | Yes |
| `TestAudioSurvivesAThirdThatHearsNoPeer`, seeds 1001 to 1020 | All pass. The worst attendee has 95.5% of its audio, against 95%. | Yes |
| `TestFailoverKeepsTheAudioOfAThirdOnTCP`, the same seeds | 17 pass. Seeds 1002, 1004 and 1018 have 53.6% to 59.7% of the main video, against 60%. The worst attendee has 98% of its audio. | No |

The two outages have less than a second to spare, and neither has run on five seeds. In the failing runs of the last test, the attendees with UDP lose one
interval between key frames soon after the failover, while the backup has little more than the floor. Which chunk is lost was not isolated.
