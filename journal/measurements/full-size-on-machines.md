# 40,000 pages on machines

## Questions

One machine carries about 3,000 pages, so it cannot answer these.

1. Does `all-browsers-fault` have a valid run at full size, with no violation, 99.9% audio, 99% main video and at most 8% egress? What limits it?
   That needs 18 machines of 8 vCPUs for the servers and about 100 for the pages, selected from a quarter more. Two machines check the scripts first.
2. Is audio back at second 23 of `server-stalls` and main video at second 26, in five runs that alternate with 1b181d26? That needs 6 machines for servers and 12 for pages.
3. At how many pages, and at how many joins a second, does one server break, and what do newcomers and members then see? That needs one machine for it and up to 30 for the pages.
4. How large a `town-hall` can be run?

## Answers

1. **Yes:** 99.954% audio, 99.09% main video and 6.8% egress. The failover limits it.
2. **Yes, in five of five runs,** four of them valid, on servers that share 8 vCPUs with the testbed.
3. One cell broke at about 4,400 pages, and did not refuse newcomers. A region of three servers admits 600 a second, and those who play keep playing.
4. 100,000 ran, but the run is invalid and its largest region collapsed.

All runs took 803 core-hours, of which `town-hall` took 410, half of them for starting 150 more machines and copying files to all.
The machines are those of [the earlier runs](pages-per-vcpu.md), with 8 vCPUs each. Their network is a user-space tunnel on the same vCPUs, and their speed differs by up to a factor of 2.
They were much quieter than in [the climb](climb-on-machines.md): 55% to 85% had under 4% steal time in a probe. Lags are `observed`, `server`, `transfer` and `real_time` at p99, in ms. Servers have TLS and log at the debug level.

## 40,000 pages

`all-browsers-fault` with 18 machines for servers. These are all its runs, and their reports are `results/sockets/all-browsers-fault-40000-seed-*.json`, without the regions' timelines.
Neither has a violation, and every copy of every chunk of the recording was read and compared. One start of the first came too late and was stopped within seconds, and once the machines were refused.

| Seed | Relay | Pages a vCPU | Lags | Valid | Audio, % | Main, % | Egress, % | Saved in 2 s, % | Pages a core | North America: audio, main, egress |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Target | | | | | 99.9 | 99 | 8 | | 6,000 | |
| 9411 | 8236c709 | 56 | 2, 8, 4, 10 | **Yes** | 99.57 | 95.8 | 7.54 | 99.98 | 3,320 | 98.79, 88.0, 8.1 |
| 9451 | aa63b027 | 61 | 2, 5, 1, 6 | **Yes** | **99.954** | **99.09** | **6.80** | 100 | 4,090 | 99.88, 97.3, 7.2 |

The second meets the targets of quality and egress, main video by a small margin and in one run. Its other five regions have at least 99.97% audio and 99.89% main video.

### Where the time goes

Seed 9451, and in brackets run B of [2b49a263](where-the-time-goes.md), which was invalid, had no fault, and counts the limits in the same way. Times are seconds, and a machine has finished a phase when 99% of its requests have.

| Phase | Limit | Half of the machines | 90% | Last | Long tail | Typical request | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Go live to first audio | 0.47 | 0.60 (0.56) | 1.54 (0.65) | 1.57 (12.6) | 0.04 (11.9) | 0.56 (0.55) | 1.44 (2.0) |
| Go live to first picture | 2.47 | 2.68 (8.0) | 3.32 (24.9) | 3.51 (25.1) | 0.20 (0.2) | 1.62 (4.0) | 2.77 (17.9) |
| Join to first audio | 0.07 | 1.54 | 2.03 | 3.11 | 1.08 | 1.00 (0.76) | 2.01 (4.6) |
| Capture to arrival of audio | 0.114 | 0.339 (0.402) | 0.364 (0.478) | 0.387 (0.646) | 0.023 (0.168) | 0.221 (0.221) | 0.349 (0.426) |
| Capture to saved on two disks | 0.05 | 0.185 | 0.221 | 0.234 | 0.013 | 0.140 (0.143) | 0.196 (0.248) |
| Reading and verifying the recording | 0.31 | 0.05 (1.0) | 0.23 (1.0) | 0.26 (1.3) | 0.03 (0.3) | | |

The last row's limit assumes a disk of 500 MB/s, and the page cache beats it; the earlier figure includes up to 1 s of the sampler. The mean machine, in percent of its 8 vCPUs:

| Machines | Seconds | Computing | Kernel | Disk | Waiting for the host | Idle | Servers' cores | Sent, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 18 with servers | Joining, 0 to 60 | 5 (5) | 11 (13) | 0.0 | 4 (12) | 79 (70) | 0.43 | 27 (27) |
| | Go live, 65 to 80 | 9 (8) | 14 (18) | 0.1 | 3 (8) | 73 (66) | 0.70 | 277 (208) |
| | 80 to 180 | 7 (7) | 13 (17) | 0.1 | 2 (6) | 77 (70) | 0.53 (0.73) | 293 (329) |
| 82 with pages (140) | Joining | 7 (3) | 7 (9) | 0 | 7 (17) | 79 (71) | | 13 (7) |
| | Go live | 36 (20) | 11 (15) | 0 | 8 (17) | 45 (49) | | 190 (237) |
| | 80 to 180 | 35 (26) | 11 (15) | 0 | 6 (15) | 47 (45) | | 197 (352) |

**Why the last were last.** For first audio, all eight were in North America and 36% to 78% idle, so they waited for the relay. For the first picture, five of the eight were slower machines, with up to 21% steal time.
For joins and arrival, most were in North America, with the kill, and half of those were slower machines too.

**What stands in the way.**

- **The failover** is nearly all of the loss: audio is at 93% and 96% for 2 s, and main video at 52% to 76% in six of the first seven seconds and under 98.5% for 17 s. The longest gap of audio is 0.8 s.
  In the second after the kill, one survivor's machine ran out of processors: the proxies took 4.1 cores and were late for 61% of their stages, and the server got 2.4. About 700 pages then left that server for the other one, and came back within 6 s.
  How much of this a server with cores of its own would have is not known. North America alone lost only 2 s of main video, at 94% and 98%, with the same kill on another seed and an earlier relay.
- **The first picture** is now within 1.5 times its limit on the last machine. First audio is at 3 times for the slowest 1%, and a join at 15 times for the typical page. Neither is traced here.
- **A server core** carries 4,090 pages over the run, and 4,970 in Europe, against the target of 6,000. A small region's servers are mostly their fixed cost.

In the first run, North America's main video was between 25% and 87% for 35 s after the kill. Its cells were 75% to 95% busy and used under half of their budget, and one lowered 2,000 of its 2,360 members.
Pages had read their busy cell's delay as a queue on their own uplink (0b36c267). One cell also lowered 1,300 members just before Go live, when its machine had 50% steal time for some seconds (92a428a0).

## 100,000 attendees

`town-hall` ran once at full size: aa63b027, seed 9461, 29 machines for servers and 210 for attendees, or 60 a vCPU. Its measured time was cut from 120 s to 110 s for cost.
**It is invalid (19, 131, 145, 210), and India broke the audio promise:** 9 `audio_stall`, and no other violation. The report is `results/sockets/town-hall-100000-seed-9461.json`.

| Region | Attendees | Audio, % | Main, % | Egress, % | Pages a core |
| --- | --- | --- | --- | --- | --- |
| Target | | 99.95 | 99.5 | 8 | |
| All | 100,000 | 92.4 | 55.0 | 8.8 | 2,390 |
| India | 45,000 | 83.9 | 29.7 | 6.6 | 2,810 |
| North America, Europe, East Asia | 8,000 to 20,000 | 99.0 to 99.4 | 68 to 78 | 8.8 to 12.7 | 1,640 to 2,460 |
| The other four | 1,000 to 5,000 | 99.6 to 100 | 95 to 99 | 7.8 to 9.3 | 1,700 to 1,950 |

| Phase, in seconds | Limit | Half of the machines | 90% | Last | Long tail | Typical request | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Go live to first audio | 0.47 | 2.7 | 5.8 | 44.9 | 39.2 | 0.56 | 3.5 |
| Go live to first picture | 2.47 | 7.0 | 14.6 | 100.4 | 85.8 | 2.3 | 10.4 |
| Join to first audio | 0.07 | 9.4 | 57.5 | 72.7 | 15.2 | 1.5 | 48.8 |
| Capture to arrival of audio | 0.119 | 0.484 | 0.636 | 0.746 | 0.110 | 0.257 | 0.569 |
| Capture to saved on two disks | 0.05 | 0.234 | 14.5 | 15.4 | 0.9 | 0.144 | 0.585 |
| Reading and verifying the recording | 0.84 | 0.34 | 0.73 | 0.79 | 0.06 | | |

From second 25 on, the attendees' machines computed for 47%, were in the kernel for 16%, waited for the host for 5% and were idle for 33%. The servers' had 21%, 28%, 3% and 48%.

**What stands in the way.** The run cannot separate the relay from the testbed, and none of this is traced further.

1. **The waiting room worked,** and Go live began well: India had 82% of its audio at second 11, 95% at 13 and 99% at 19, with 87% of its main video.
2. **India's cells ran out of processor time while 340 pages a second joined.** At second 20 only 1% of the pages' stages and 2% of the servers' were late, so this part is probably the relay's, on shared cores.
   On the one server that we read, a cell of 2,200 was 93% busy from second 14 and its planned video fell from 41 to 18 MB/s. A third cell grew from 43 to 1,026 members, to which it sent up to eight times its plan.
3. **The testbed then failed.** At second 34 India's proxies were late for 88% of their stages, and four of the eight workers reached their limit of 20,000 descriptors. India played nothing from second 35 to 39,
   although lags were back to 0 and its servers sent only 5 MB/s of control traffic. Why media stopped for that long is not known; of the two servers whose logs we read, one logged a pause of 350 ms, and both congested links to other regions.
4. **From second 46 the pages' machines were saturated,** with 35% of their stages late, and North America and Europe fell to about 20% of their main video at once. They needed 50 s to return to 95%.
   The likely start is a machine that hosted a speaker; several of those were 40% to 100% late. At 2.5 Mbit/s the earlier valid run had 42 pages a vCPU, which would be 2,400 vCPUs here.

Next, run India alone at 42 pages a vCPU (8 and 134 machines), with more descriptors for the servers' workers, and give the speakers machines without pages.

## What made runs valid

North America of `all-browsers-fault` alone: 13,000 pages, all 12 speakers and three servers. "Early" kills the server at second 28 of 62, during the ramp of Go live, so those runs' quality compares only among themselves.

| Seed | Relay | Kill | Server's cores | Proxy loops | Pages a vCPU | Late stages at servers, % | Lags | Valid | Audio, % | Main, % | Egress, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9401 | d0705b29 | At 60 s of 90 | 4 of its own | 2, on the other 4 | 54 | 4.2 | 4, 41, 17, 27 | No | 99.81 | 94.8 | 7.2 |
| 9402 | d0705b29 | Early | 4 of its own | 4, on the other 4 | 51 | 3.7 | 2, 54, 0, 5 | No | 99.21 | 86.0 | 7.4 |
| 9402 | d0705b29 | Early | **All 8, at a niceness of 10** | **6, on all 8** | 60 | 0.8 | 2, 8, 1, 6 | **Yes** | 99.67 | 83.7 | 7.6 |
| 9402 | d0705b29 | Early | 4, shared with the proxies | 6, on all 8 | 60 | 1.8 | 2, 28, 7, 16 | No | 99.26 | 85.2 | 7.1 |

None has a violation.

- **The proxies were the limit, not the pages' machines.** A server's proxies cost as much as the server, and their work comes in the same bursts. In the second after a kill they take 3.2 to 3.8 cores, and the tunnel 0.4.
  Their profile is flat: 31% reads from the server, 19% writes to it, 23% the link model and 6% TLS handshakes. Only cores help, so they now have six loops, and these runs do without `--server-cores`.
  **That is harsher for the relay:** in a burst the server gets what the proxies leave, and its cells count the wait as busy time.
- **Wrong guess:** that the number of loops was the limit. Four on four cores were as late as two.
- **Rejected:** bounding the reads of an iteration, so that due stages run between them. The wait would only move into the server's sockets, where no lag samples it.
- **Steal time is bimodal.** A machine is under 25%, with under 1% of its stages late, or it is at 50% to 60% for 15 s to minutes, with a third to two thirds late. One such machine among 30 makes 0.8% of all packets between machines late,
  and among 90 it is tolerable. A probe does not foresee it: the worst machine of the first run had 0.2% in its probe, and 55% from second 95 on. So probes of 15 to 25 s, and a tenth more machines than needed, were enough.
- **The first write to a huge page takes 3 to 5 ms** in these machines, and 0.1 ms once the host has allocated it. A worker therefore makes its heap resident before the start.
  Its gain is not proven. In the first run half of the workers did so, and their healthy machines were as late as the others' (0.3%). The four latest machines were all among the others, but a later one had a resident heap.
- **Not needed at this size:** cheaper key frames, or keeping a cell's pages on few machines. With 30 peers, a worker of 450 pages takes 2.6 cores, and its tunnel 0.5.
  A region of over 32 workers is now placed by its groups, which only `town-hall` used. Its gain is not measured.

## 13,000 pages while the relay changed

North America alone, with the kill at second 60, on 3 machines for servers and 27 or 28 for pages. Both runs are valid and have no violation.

| Seed | Relay | Measured | Audio, % | Main, % | Egress, % | Pages a core | Lags |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9411 | 35d69c6b, without its last commit | 100 s | 99.93 | 98.6 | 7.3 | 3,600 | 2, 6, 0, 5 |
| 9431 | 92a428a0 | 120 s | 99.991 | 99.64 | 6.6 | 4,380 | 2, 5, 3, 9 |

- In the first, a quarter of a server's time in the 8 s after Go live was TLS and Noise handshakes: the backups, which the waiting room had held back, all dialed with the first credit. 326b3883 spreads them.
- When its groups returned to the restarted server, members went back and forth for 10 s (2,024, 627, 1,347, 858 and 271 in the old cell), and main video was at 92% to 98%. 435fdbbd opens their sessions first.
- In the second, a server with 4,300 pages took 0.81 to 0.85 cores when steady, which is **5,200 pages a core.** With 6,500 it took 1.5 to 1.6, and its busiest second 2.6 to 3.0. [Sizing](../../docs/operations/sizing.md) rests on these.

## The pause of all servers

`server-stalls` ran on two sets of 6 machines for servers and 9 for pages at once, and the relays swapped sets after each seed. "From" is the second from which India's audio and main video stay at 90% or more; the target is 23 and 26.
"1b181d26" is that release's relay, without its per-chunk scheduler, which was off, under this testbed's workers. **Each server shared 8 vCPUs with its proxies,** where the target names 4 vCPUs for a server.

| Seed | Relay | From | Audio, % | Main, % | Egress, % | Pages a core | Violations | Lags | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9441 | 92a428a0 | 22, 23 | 97.49 | 94.3 | 6.6 | 2,882 | None | 2, 5, 3, 4 | **Yes** |
| 9441 | 1b181d26 | 27, 34 | 94.21 | 75.5 | 6.2 | 1,974 | None | 2, 5, 3, 6 | **Yes** |
| 9442 | 92a428a0 | 22, 23 | 97.37 | 92.9 | 6.7 | 2,379 | None | 2, 10, 3, 5 | **Yes** |
| 9442 | 1b181d26 | 23, 23 | 96.39 | 92.6 | 6.6 | 2,276 | None | 2, 9, 3, 4 | **Yes** |
| 9443 | 92a428a0 | 22, 23 | 97.48 | 93.7 | 6.7 | 2,647 | None | 2, 6, 3, 5 | **Yes** |
| 9443 | 1b181d26 | 36, 44 | 82.94 | 58.8 | 7.8 | 1,827 | 5 `audio_stall` | 3, 16, 4, 6 | No |
| 9444 | 92a428a0 | 22, 24 | 97.39 | 91.4 | 6.8 | 2,303 | None | 2, 12, 3, 5 | No |
| 9444 | 1b181d26 | 23, 27 | 96.42 | 89.3 | 6.7 | 2,135 | None | 2, 6, 3, 5 | **Yes** |
| 9445 | 92a428a0 | 22, 23 | 97.52 | 92.9 | 6.6 | 2,579 | None | 2, 5, 4, 9 | **Yes** |
| 9445 | 1b181d26 | 26, 34 | 94.16 | 78.3 | 7.2 | 2,032 | None | 2, 9, 4, 6 | **Yes** |

92a428a0 meets both targets in five of five runs, of which one is invalid, and the release in one.

## Overload

Relay a16b95e0, on 25 machines for pages. Members and newcomers were separated by the start times in the parts' records of attendees.

**Joins.** In `results/sockets/join-steps.yaml` 3,000 pages play on three servers, and four bursts follow. Seed 9422 is valid (2, 5, 2, 5) and has no violation. Pages do not download their files.

| Joins a second | Pages before, and joining | First audio p50, p99, s |
| --- | --- | --- |
| 250 | 3,000 and 1,500 | 0.7, 1.1 |
| 500 | 4,500 and 1,500 | 0.8, 2.2 |
| 1,000 | 6,000 and 2,000 | 1.5, 5.9 |
| 4,000 | 8,000 and 4,000 | 5.5, 7.9 |

The three servers admit about 600 pages a second, and the rest wait. The first 3,000 had 99.99% of their audio and 99.5% of their picture over the run.
A region that starts empty is slower, because it has only the floor: the first 3,000 joined at 170 a second, and waited 1.4 s at the median and 6.4 s at p99.

**One server.** In `one-server-ramp.yaml` a server with two cores of its own, and so one cell, gains 80 pages a second. Seed 9421.

| Second | Pages | Members | Cell busy | Planned video, MB/s | Audio, % | Main, % |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 2,000 | 2,000 | 0.40 | 49 | 100 | 100 |
| 36 | 4,500 | 4,470 | 0.77 | 87 | 100 | 97 |
| 54 | 5,900 | 5,620 | 0.85 | 74 | 96 | 80 |
| 78 | 7,800 | 6,750 | 0.77 | 21 | 86 | 59 |
| 102 | 9,800 | 7,660 | 0.98 | 22 | 79 | 30 |
| 120 | 11,200 | 7,550 | 0.97 | 20 | 47 | 0 |

One cell carries about 4,400 pages while they keep joining. **It then breaks the wrong way.** Admission only slows down, so the cell takes 7,650 members, cuts everybody's video, and finally loses its audio: 68 `audio_stall`.
The first 2,000 had 95.8% of their audio and 73% of their picture. No problem on the console names the processor. The lags were 2, 4, 2 and 4 ms, but the run is invalid:
the waiting pages' connections took the worker's 20,000 descriptors at some time, which can only have kept newcomers out.
31777ff2 has since made arrivals wait at such a cell. **That is not confirmed on machines.**

## Procedure

1. Build once, and copy the program, `scenarios` and `scripts/bench-series.sh` to 18 machines for servers, one for every 450 pages, and a tenth more.
2. Run `bench probe ADDRESS --duration 20s` on all, collect the results, and run `bench place probes/*.json --server-workers 18 --attendee-workers 90 > hosts.txt`. Release the machines that it omits.
3. Copy `hosts.txt` and a series file with the line `NAME 180 PROGRAM scenarios/all-browsers-fault.yaml --hosts-file hosts.txt --server-workers 18 --log-level info --seed N`.
4. Only then choose a start 20 s ahead, and run `MESHRELAY_LOG_LEVEL=debug bench-series.sh ADDRESS START series.txt out` on all. The variable gives the servers a line for each cell and second.
5. Collect every `out` 186 s after the start, count the parts, release the machines, and run `bench merge`.

That takes 6 minutes, or about 95 core-hours. For the release, apply the commits of `internal/testbed/runner` from 06249d08 to 08b05231, and 52bb2b55, to its tree; 104c8ea5, 6de5d123, 6d051db6, 799b92e5 and a6188025 are not needed.
