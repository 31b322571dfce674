# Runs on real sockets, up to release 1afd69d

[The manual](../../docs/testing/bench.md) has the method.

The reports are in `results/sockets/`, without their per-region timelines. The machines are virtual, with 8 AMD EPYC vCPUs.
Their network is a user-space tunnel that uses the same vCPUs and has an MTU of 60,000. Shares on time are rounded down, and bold
figures miss their target.

### Starting and offices

One run each of 5efbb40 with `--seed 9301 --server-workers 3` on 9 machines. All are valid, meet their targets and have no violation.

| Run | Scale | Attendees | Egress | Audio | Main | Picture |
| --- | --- | --- | --- | --- | --- | --- |
| `one-megabit` | 1 | 1,000 | 14.35% | 99.99% | None is due. | 99.9% |
| `low-turnout` | 0.6 | 1,076 | 6.48% | 99.99% | 99.9% | 99.9% |
| `firewalled-offices` | 0.025 | 1,002 | 3.43% | 99.99% | 99.9% | 99.9% |

The runs of the next three sections are older than the current egress budget and cell assignment. Their servers were
configured with the size of the audience; without that, 2,000 attendees of `all-hands` had 7.3% egress on df5f54c.

### Every scenario

One run each with `--scale 0.05 --seed 801 --server-workers 3`, which is 2,000 attendees on 15 machines. `server-faults` is of bef9b32 and
the others of 1a506c5. All are valid, with a lag of 2 to 6 ms at p99, and none has a violation.

| Run | Egress | Audio | Main | Picture | Saved | Longest recovery | Longest audio gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `all-hands` | 6.52% | 99.998% | 99.99% | 99.99% | 100.00% |  | 100 ms |
| `home-day` | 3.33% | 99.995% | 99.96% | 99.97% | 100.00% |  | 60 ms |
| `opening` | 7.04% | 99.999% | 99.94% | 99.98% | 100.00% | 14 s | 40 ms |
| `rescue-storm` | 4.14% | 99.993% | 99.96% | 99.96% | 100.00% | 0 s | 120 ms |
| `congestion-cascade` | 5.08% | 99.995% | 99.87% | 99.90% | 100.00% | **12** s | 260 ms |
| `stale-maps` | 7.08% | 99.998% | 99.98% | 99.98% | 100.00% | 1 s | 340 ms |
| `unreliable-peers` | 9.00% | 99.997% | 99.75% | 99.75% | 100.00% | 7 s | 60 ms |
| `server-faults` | 6.94% | 99.881% | 99.74% | 99.76% | 99.99% | **At least 15** s | 540 ms; one attendee lost 5,100 ms in all after one event |
| `starved-region` | 5.18% | 99.997% | 82.49% | 99.64% | 100.00% |  | 80 ms |
| `few-agents` | 14.31% | 99.999% | 70.02% | 99.99% | 100.00% |  | 60 ms |

The miss in `congestion-cascade` is one second of late main video, as in the simulator. In `server-faults`, the first six events have recoveries
of at most 2 s, and the last two had not recovered when their 15 s ended. From second 116 on, one machine ran up to 37% of its link stages over 10 ms late. All late audio from then on is in
Europe, which neither event touches, so that machine is the likely cause.

The simulator agrees with these runs within 0.2 points of main video, and within 0.7 points of egress except in `starved-region`,
where sockets have 1.5 points more. There North America's egress rises from 2.3% to 5.3% in mid-run and stays. One of its machines stalled
for 0.9 s, which is the likely cause.

### Larger meetings

One valid run of `all-hands` each, without a violation. Some machines stalled for up to 2 s, which the audio gaps include.
The run of 10,000 misses one target: `good_audio_attendee_share` is **96.8%** in North America.

| Attendees | Commit | Servers | Machines | Lag p99 | Egress | Audio | Main | Picture | Longest audio gap |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000 (MTU 1,500) | 0608bb0 | 18 | 78 | 4 ms | 6.65% | 99.972% | 99.76% | 99.92% | 4480 ms |
| 40,000 | f3ba92d | 27 | 256 | 9 ms | 7.10% | 99.988% | 99.75% | 99.91% | 1780 ms |

The second used `results/sockets/all-hands-27-servers.yaml` and `--server-workers 27`. Its machines' CPU load was 71% at the median and 86% at most.
**With the reference's 18 servers, 40,000 attendees have not run on sockets:** such a machine could not
carry a server and the link emulation for its 4,333 attendees.

### Server failures

`results/sockets/kill-each-server.yaml` kills each of the 18 servers once, one in every region at the same time. In one valid run of 56da53a at `--scale 0.01` on one machine,
the worst attendee lost 900, 280 and 260 ms of audio in the three rounds. Main video was 94.6% on time, and took up to 8 s to recover.

`results/sockets/power-loss.yaml` ran twice on 1a506c5, with each of its three servers on its own machine, 400 attendees and 12 speakers.
Cutting the power of one machine lost no saved chunk, and the longest audio gap was 20 ms. Cutting that of all three within 1.5 s
lost none either. The workers were started again to read their disks, so these reports are marked invalid. As a control, a build of 1940df4
without `fsync` lost 16,059 chunks in such a test.

A run at `--scale 0.01` keeps 7 to 9 vCPUs busy, and needs about 14 idle ones to be valid.

For `all-hands`, a worker's part was about 100 kB, plus 260 kB for each speaker that it hosted; a server's had 170 kB for each speaker of its region.
