# The climb to 13,000 pages on machines

## Questions

One machine carries about 3,000 pages, so it cannot answer these.

1. Can a region of 13,000 pages have a valid run, with Go live and a killed server, when each worker has 20 peers? What does a server with 4,300 pages
   spend its time on? That needs 3 machines of 8 vCPUs for its servers, small ones for the other regions', and about 23 of 8 for the pages.
2. With the allocator, is audio back at second 23 of `server-stalls` and main video at second 26, in five runs that alternate with 1b181d26? That needs 6 machines for servers and 8 for pages.
3. How many pages does a vCPU carry at 2.5 Mbit/s in a valid run of 4,000?
4. What does each change of the driver gain on a server with 4,300 pages? That needs one machine for it and 8 for the pages.

## Answers

1. **Not yet.** The best run had no violation, 99.79% audio, 94.1% main video and 7.7% egress, but two lags of 13 and 29 ms. Main video needs 17 s after Go live to reach 90%.
2. **Audio in five of five runs, main video in three,** if each server has its 4 vCPUs to itself. Where it shares them with the testbed, main video missed in all three runs. All these runs are invalid.
3. **42.** With 51 and 63 the runs were invalid. 100,000 pages at that bit rate would need 2,400 vCPUs.
4. [11% together](../decisions/connection-cost.md).

The machines are those of [the earlier runs](pages-per-vcpu.md), and took 244 core-hours. In the tables, "pages a core" is of the large region's servers, and steal is the mean of the worst machine of pages, and of servers.
Lags are `observed`, `server`, `transfer` and `real_time` at p99, in ms. Servers have TLS. The large region's logged at the debug level, except in the nine runs of seed 9105.

## The pause of all servers

"From" is the second from which India's audio and main video stay at 90% or more. The target is 23 and 26. "1b181d26" is that release's relay under this testbed. "Early allocator" is 540ca357 before its rebase.

First, as in earlier runs, each server shared 4 vCPUs with its proxies and the tunnel, at a niceness of 10.

| Seed | Relay | From | Audio, % | Main, % | Egress, % | Pages a core | Violations | Steal, % | Lags | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9201 | Early allocator | 27, never | 89.01 | 46.0 | 8.7 | 1,570 | None | 39, 23 | 15, 92, 62, 94 | No |
| 9201 | 1b181d26 | 37, 47 | 59.24 | 28.9 | 8.3 | 2,040 | 11 `audio_stall` | 24, 41 | 9, 37, 37, 65 | No |
| 9202 | Early allocator | 23, never | 95.56 | 68.7 | 9.2 | 1,720 | None | 29, 51 | 24, 137, 106, 256 | No |
| 9202 | 48b24c7c, and no request without a token | 23, 38 | 94.00 | 63.1 | 8.9 | 1,680 | None | 50, 45 | 40, 75, 114, 158 | No |

In a storm the proxies took up to 1.3 of those vCPUs and the host up to 1.8, and the cells counted their waits as busy time. That also made the runs invalid. So `--server-cores` now gives a server cores of its own.
**This is easier than the earlier condition,** and closer to a real server. India's servers had 4 of their machine's 8 vCPUs here.

| Seed | Relay | From | Audio, % | Main, % | Egress, % | Pages a core | Violations | Steal, % | Lags | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9202 | Early allocator | 22, 24 | 97.28 | 92.4 | 7.0 | 2,520 | None | 29, 12 | 8, 13, 35, 49 | No |
| 9202 | 1b181d26 | 34, 42 | 85.54 | 60.0 | 7.3 | 2,100 | 3 `audio_stall` | 26, 27 | 14, 46, 76, 130 | No |
| 9203 | 1b181d26 | 39, never | 82.07 | 44.0 | 8.9 | 1,680 | 8 `audio_stall` | 42, 32 | 60, 220, 220, 259 | No |
| 9203 | 48b24c7c | 22, 23 | 96.80 | 92.1 | 6.9 | 2,100 | None | 29, 13 | 4, 18, 11, 19 | No |
| 9204 | 48b24c7c | 22, 28 | 95.54 | 76.3 | 8.6 | 1,650 | None | 30, 41 | 14, 144, 84, 185 | No |
| 9204 | 1b181d26 | 27, 33 | 94.01 | 78.6 | 6.9 | 1,760 | None | 19, 24 | 4, 18, 9, 15 | No |
| 9205 | 48b24c7c | 22, 24 | 94.73 | 79.6 | 7.8 | 1,710 | None | 31, 42 | 18, 123, 64, 82 | No |
| 9205 | 1b181d26 | 24, 46 | 95.78 | 87.1 | 7.8 | 1,640 | None | 50, 21 | 31, 81, 116, 149 | No |
| 9206 | 48b24c7c | 23, 47 | 96.12 | 75.2 | 8.9 | 1,560 | None | 39, 27 | 12, 106, 54, 90 | No |
| 9206 | 1b181d26 | 24, 46 | 93.38 | 77.8 | 7.5 | 1,590 | None | 32, 24 | 11, 110, 39, 44 | No |

One more attempt did not start, since its build lacked the option.

- **1b181d26 misses both targets in every run,** but collapses with `audio_stall` in only two of five. On seeds 9204 to 9206 it has more main video over the whole run than the allocator, at lower egress and mostly lower lag.
- **The pause itself costs 1 to 3 s more than its length,** where the processor keeps up. Credit was ample 3 s after it.
- **A late cell is metastable.** When a group of 1,300 fails over or moves, the receiving cell or its proxies can fall behind. Its seeds are then late, and every page asks for rescues. In seconds 5 to 20 of the bad runs, cells
  answered about 400,000 requests for audio and refused 400,000 to 1,100,000, against 54,000 and 237,000 in a good one. They stay about 90% busy. The limit of the processor then cut one cell's planned video from 22 to 7 MB/s while it sent 27 MB/s.
  Both misses had 27% to 28% steal time on one of India's servers.
- After the two single pauses, all three groups are on one server. Their return, 10 s later, can coincide with the pause of all.
- Holding back a page's requests while it has no token changed neither count, in its one run.

## One server with 4,300 pages

A steady meeting, with the server and its worker on one machine of 8 vCPUs. "Changes" are [those of the driver](../decisions/connection-cost.md).

| Seed | Relay | Audio, % | Main, % | Egress, % | Pages a core | Violations | Steal, % | Lags | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9103 | Changes 1 to 6, sampled reports | 100.00 | 99.3 | 11.1 | 4,170 | None | 11, 8 | 2, 7, 1, 7 | **Yes** |
| 9105 | e7dc94a6 | 100.00 | 99.3 | 11.2 | 3,330 | None | 47, 8 | 2, 6, 10, 13 | **Yes** |
| 9105 | Changes 1 to 6 | 100.00 | 99.4 | 11.2 | 3,570 | None | 31, 8 | 2, 6, 6, 9 | **Yes** |
| 9105 | Change 1 | 98.52 | 58.3 | 12.2 | 2,640 | None | 38, 16 | 6, 78, 12, 15 | No |
| 9105 | Changes 1 to 3 | 100.00 | 97.1 | 11.1 | 2,820 | None | 30, 23 | 5, 19, 23, 27 | No |
| 9105 | Changes 1 to 4 | 100.00 | 99.4 | 11.0 | 3,520 | None | 29, 9 | 2, 9, 5, 11 | **Yes** |
| 9105 | 1b181d26 | 99.92 | 57.5 | 10.6 | 2,200 | None | 30, 18 | 5, 23, 9, 12 | No |
| 9105 | Changes 1 to 6, sampled reports | 100.00 | 99.5 | 11.6 | 3,460 | None | 29, 18 | 4, 15, 11, 22 | No |
| 9105 | e7dc94a6 | 100.00 | 99.2 | 11.6 | 2,900 | None | 26, 9 | 3, 8, 7, 14 | **Yes** |
| 9105 | Changes 1 to 6 | 100.00 | 99.1 | 12.0 | 2,990 | None | 27, 35 | 4, 18, 6, 12 | No |

The first ran on another machine. The single run of 1b181d26 was disturbed, and is no measure of its cost.

## 4,050 pages at 2.5 Mbit/s

`server-stalls` without events, with the relay of 7be44f72 and the change of the handshake queue below.

| Seed | Pages a vCPU | Audio, % | Main, % | Egress, % | Pages a core | Violations | Steal, % | Lags | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9302 | 51 | 99.68 | 96.5 | 8.3 | 1,780 | None | 36, 52 | 6, 42, 42, 74 | No |
| 9304 | 63 | 100.00 | 99.8 | 7.4 | 2,350 | None | 14, 15 | 2, 7, 17, 43 | No |
| 9305 | 63 | 99.98 | 99.4 | 7.6 | 2,060 | None | 15, 28 | 3, 12, 28, 57 | No |
| 9307 | 42 | 100.00 | 100.0 | 6.8 | 2,620 | None | 10, 15 | 2, 5, 2, 5 | **Yes** |

At 63, even quiet machines that are 40% idle fall 43 to 57 ms behind, presumably at key frames.

## 13,000 pages

North America of `all-browsers-fault`, with 90 s of measured time. The first has all 18 servers and the relay before the allocator. The others have one other region with the other speakers, and the relay of the last table.

| Seed | Pages a vCPU | Audio, % | Main, % | Egress, % | Pages a core | Violations | Steal, % | Lags | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9101 | 74 | 83.70 | 43.2 | 11.5 | 2,430 | 12 `audio_stall` | 44, 27 | 37, 95, 124, 163 | No |
| 9301 | 68 | 99.51 | 90.9 | 8.0 | 2,840 | None | 52, 3 | 23, 69, 87, 102 | No |
| 9303 | 81 | 98.26 | 81.1 | 8.9 | 2,580 | None | 57, 3 | 44, 168, 182, 250 | No |
| 9306 | 81 | 99.79 | 94.1 | 7.7 | 3,210 | None | 30, 8 | 3, 13, 29, 47 | No |

An attempt before these was stopped at second 90, and one after the first at its start.

**Three faults of the testbed** showed at this size.

1. A server's worker reached its limit of 20,000 descriptors, with 10,800 UDP flows for STUN. These now end once they are answered, or after 2 s.
2. Its sweep checked all flows at once. It now spreads them over the second.
3. A TLS handshake that its page had given up stayed in the real server's queue for up to a second. In the first run the waiting room grew to 4,500 members and **fell to 2,700,** with 173,000 abandoned handshakes; the simulator admitted all.
   The real connection now ends with the emulated one. Two runs of the waiting room alone (invalid, with 232 pages a vCPU) then reached 12,400 and 11,800.

The third exposed **a fault of the relay.** The queue of handshakes is first come, first served, and a page leaves it after 15 s. Once the wait is that long, every grant goes to a page that is leaving. A ticket now returns to the end after 13 s.
With 13,000 pages joining in 8 s, the members after 60 s were 5,700 without that and 7,800 with it, in one invalid run each. Both had one `egress_cap` violation, which is not traced, and about 200,000 abandoned handshakes.
**Wrong guess:** that handshakes got too small a share of the floor. The floor itself limits joins to about 250 a second in simulation, and a certificate chain of real length would lower that.

### Where the time goes

This is the last run. Times are ms, and a machine has finished a phase when 99% of its requests have. The limits are counted as in [the full meeting](where-the-time-goes.md), for these two regions.

| Phase | Limit | Half of the machines | 90% | Last | Long tail | Typical request | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Go live to first audio | 465 | 1989 | 2071 | 2071 | 0 | 508 | 2067 |
| Go live to first picture | 2465 | 12431 | 14511 | 16511 | 2000 | 1939 | 12431 |
| Join to first audio | 65 | 2095 | 3039 | 3707 | 668 | 845 | 3039 |
| Capture to arrival of audio | 91 | 312 | 330 | 378 | 48 | 166 | 317 |
| Capture to saved on two disks | 50 | 181 | 201 | 11887 | 11686 | 138 | 245 |
| Reading and verifying the recording | 366 | 233 | 590 | 590 | 0 | 233 | 590 |

| Phase | Worker | Finished | Reason, against the median machine |
| --- | --- | --- | --- |
| Go live to first audio | 25 | 2071 | waiting for others: 61% idle |
| Go live to first audio | 24 | 2071 | a slower machine: 21% steal time, against 13% |
| Go live to first picture | 20 | 16511 | waiting for others: 31% idle |
| Go live to first picture | 19 | 14511 | a slower machine: 35% steal time, against 9% |
| Join to first audio | 9 | 3707 | waiting for others: 35% idle, with the scenario's events from kill_server at second 120 on |
| Join to first audio | 25 | 3115 | waiting for others: 42% idle, with the scenario's events from kill_server at second 120 on |
| Capture to arrival of audio | 17 | 378 | a slower machine: 17% steal time, against 6% |
| Capture to arrival of audio | 19 | 338 | a slower machine: 27% steal time, against 6% |
| Capture to saved on two disks | 17 | 11887 | a slower machine: 17% steal time, against 6% |
| Reading and verifying the recording | 4 | 590 | a slower machine: 25.3 µs for a stage, against 8.5 |

| Machines | Seconds | Computing | Kernel | Waiting for the disk | Waiting for the host | Idle | Worker's cores | Servers' cores | Sent, Mbit/s | Late stages | Audio on time |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 with servers | 0 to 60 | 8 | 13 | 0.1 | 5 | 74 | 0.53 | 0.44 | 27 | 0.18% |  |
| 6 with servers | 60 to 65 | 6 | 13 | 0.1 | 2 | 78 | 0.43 | 0.44 | 30 | 0.03% |  |
| 6 with servers | 65 to 80 | 18 | 22 | 0.1 | 3 | 57 | 0.94 | 1.06 | 187 | 2.11% |  |
| 6 with servers | 80 to 150 | 12 | 18 | 0.1 | 3 | 67 | 0.75 | 0.73 | 317 | 1.04% |  |
| 20 with attendees | 0 to 60 | 5 | 8 | 0.0 | 13 | 73 | 0.71 | 0.00 | 12 | 0.06% |  |
| 20 with attendees | 60 to 65 | 7 | 9 | 0.0 | 13 | 70 | 0.88 | 0.00 | 18 | 0.01% |  |
| 20 with attendees | 65 to 80 | 35 | 12 | 0.0 | 10 | 43 | 3.09 | 0.00 | 219 | 0.81% |  |
| 20 with attendees | 80 to 150 | 44 | 12 | 0.0 | 7 | 38 | 3.73 | 0.00 | 250 | 0.35% |  |

- **Main video misses by its start.** It is at 44% 5 s after Go live, 92% after 17 s and 99% after 21 s. The killed server then costs 3 s under 92%, and audio is at 97% for one second.
  The limit is 2.5 s. Pages' machines are 43% idle meanwhile, so this is the relay's ramp; it is not traced further.
- One speaker's chunks took 12 s to be saved, and 99.6% were saved within 2 s. Not traced.
- In the run before, all cells lost their input for 2 s at once. A machine with 53% steal time hosted a speaker, which is the likely cause.
- The largest server had 0.85 to 0.98 GB resident, with about 6,500 pages after the kill.
- In steady state a server takes 1.07 to 1.19 cores for 4,333 pages, or **3,800 pages a core.** The feed and its writes are 47% of that, and `accountStreams` 10%.

## For 40,000

- **Probe for minutes, not seconds.** A probe of 5 s gave a server a machine that then had 56% steal time. Means over earlier probes and runs did predict: 8 of 34 machines stayed under 8%.
  The last run took the best 23 of 56 machines, and two of them still had 17% and 27%.
- **Give the speakers quiet machines.** `bench place` orders the hosts, and the first 12 after the servers' get one speaker each.
- At 81 pages a vCPU the lags were 13 and 29 ms, and going from 63 to 42 made the runs at 2.5 Mbit/s valid. So try about 55: 91 machines of 8 vCPUs for pages and 18 for servers, selected from twice as many.
  That is about 50 core-hours a run, and 100 for the selection. Whether so many quiet machines can be had is the open risk.
