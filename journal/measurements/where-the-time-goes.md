# Where the time goes in the full meeting

`scenarios/all-browsers.yaml` at full size on 2b49a263: 40,000 emulated pages, 12 speakers and the reference's 18 server processes, on real sockets and disks.
Pages join within 30 s, the producer goes live at second 65, and the meeting ends at second 180.
[A later, valid run](full-size-on-machines.md#where-the-time-goes) has its table beside this one.

**Both runs are invalid, and both break the audio promise.** The hosts withheld 15% of the processor time of the pages' machines, so the link emulation was 37 and 38 ms late at p99, where 10 ms is allowed.
They show the relay on machines that stall for up to 1.4 s. The simulator, whose machines never stall, is the control.

| | Run A | Run B | Simulated |
| --- | --- | --- | --- |
| Seed | 8201 | 8202 | 8202, one region at a time |
| Machines of 8 vCPUs | 18 for servers, 160 for pages | 18 and 140: those of A with the least steal time, the best for servers | |
| Egress | 8.84% | 8.26% | 6.4% to 7.2% |
| Audio, main video on time | 97.0%, 84.0% | 97.3%, 88.8% | At least 99.77%, 99.9% |
| Chunks saved within 2 s | 100% | 100% | 100% |
| Violations | 1 `audio_stall` in Europe, in mid-meeting | 1 `audio_stall` in North America, at Go live | None |

## The table

A meeting takes as long as its speakers talk, so the phases are the waits inside it. Each cell has run A, then run B. A machine has finished a phase when 99% of its pages have.

| Phase | Limit | Half of the machines | 90% | Last | Long tail | Typical request | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Go live to first audio | 0.48 s | 0.56, 0.56 s | 0.68, 0.65 s | 7.3, 12.6 s | 6.6, 11.9 s | 0.55, 0.55 s | 1.1, 2.0 s |
| Go live to first picture | 2.5 s | 9.4, 8.0 s | 17.5, 24.9 s | 21.5, 25.1 s | 4.0, 0.2 s | 3.1, 4.0 s | 13.5, 17.9 s |
| Capture to arrival of audio; a machine's p99 | 114 ms typical, 217 ms at p99 | 550, 402 ms | 668, 478 ms | 758, 646 ms | 90, 168 ms | 237, 221 ms | 561, 426 ms |
| Join to first audio, after second 95 | About 0.1 s | | | | | 0.79, 0.76 s | 5.3, 4.6 s |
| Capture to saved on two disks; the slowest kind of chunk | 50 ms | | | | | 149, 143 ms | 264, 248 ms |
| End to recording read and verified | 0.3 s | 1.0, 1.0 s | 1.1, 1.0 s | 1.3, 1.3 s | 0.2, 0.3 s | | |

The limits:

- **First audio** is the playout delay. **First picture** adds one key frame interval of 2 s.
- **Arrival** is 40 ms of encoding, 4 ms of the speaker's link, one backbone link and the page's own link, over all pairs of a speaker and a page. It allows no hop between peers, which the cap rules out, so it is a lower bound.
- **Join** is five round trips of about 20 ms, for TCP, TLS, the WebSocket, the join and the first chunk.
- **Saving** is the encoding, a round trip of 8 ms, and under 2 ms for the second server and its fsync.
- **Reading** is the largest server's 154 MB at an assumed 500 MB/s. The row has the 18 servers, and counts from the end of the run's 3 s for late chunks. The sampler adds up to 1 s. `recording export` was not timed, because the testbed's frames cannot be decoded.

The mean machine, in percent of its 8 vCPUs, for run A and run B:

| Machines | Seconds | Computing | In the kernel, mostly sending and receiving | Waiting for the disk | Waiting for the host (steal) | Idle: waiting for packets or timers | Sent, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Servers | Joining, 0 to 30 | 5, 5 | 14, 13 | 0.5, 0.4 | 17, 12 | 64, 70 | 27, 27 |
| | Go live, 65 to 80 | 9, 8 | 20, 18 | 0.5, 0.4 | 12, 8 | 59, 66 | 222, 208 |
| | Steady, 80 to 180 | 8, 7 | 19, 17 | 0.4, 0.3 | 14, 6 | 59, 70 | 343, 329 |
| Pages | Joining | 3, 3 | 8, 9 | 0 | 16, 17 | 74, 71 | 6, 7 |
| | Go live | 18, 20 | 15, 15 | 0 | 16, 17 | 51, 49 | 228, 237 |
| | Steady | 22, 26 | 14, 15 | 0 | 16, 15 | 48, 45 | 311, 352 |

These include the link emulation and the tunnel between machines. The server process itself used 0.87 and 0.73 cores in the steady phase, over half of it in the kernel, and the busiest 1.6 and 1.3 cores for 4,333 pages.
Its threads also waited 0.79 and 0.27 cores' worth for a processor. The kernel's share is not split further.

## Why the last were last

- **Slower machines, in the steady phase.** After second 95, the worst tenth of the pages' machines had 26% and 30% steal time, and the best half 12% and 10%. Missed audio correlates with steal time (0.46, 0.57), and not with the number of pages (-0.07, -0.01). A server's machine in Europe had 39% in run A.
- **Waiting for the egress budget, at Go live.** The eight and four last machines were in North America. In run B that region played 26% to 52% of its audio for 7 s, while its three servers used 0.5 to 1.2 cores each and sent 9 to 16 Mbit/s each, where the region's floor is 42.
  Two of their machines had no steal time. Run A played 49%, 62%, 68% and 81% in its first seconds, and the simulator 91% and then 100%. The budget grows only with what is played, so a mesh that starts badly has nothing to repair itself with.
  That the stalls had spoiled the mesh before Go live is a guess. This is n-golive1.
- **No fault** was injected, and **no machine had much more work**: the pages' machines differ by a few pages.

## What stands in the way

Typical audio is at twice its limit, and no machine was busy, so less work for each would gain little. The distance is in coordination: the growth from the floor at Go live, and trees that a stalled relay interrupts.
The first picture is 5 to 7 times its limit for the slowest 1%, and under 2 times in the simulator. No speed work was done on these figures. A valid run of this size needs machines without steal time.

## Method

`bench worker` ran on each machine with `--server-workers 18`, and `bench merge` made the reports in `results/sockets/all-browsers-40000-seed-*.json`, which omit the regions' timelines.
The figures for machines come from each worker's part: its attendees' first playout, its histogram of arrivals, and its speakers' save times. The first two rows have the pages that were present from second 62 to 110.
Once a second, a sampler read `/proc/stat`, `/proc/net/dev`, and the `stat` and `schedstat` files of the worker and the server. Neither the sampler nor the reader of parts is in the repository.
The machines are virtual. Their network is a user-space tunnel on the same vCPUs, with an MTU of 60,000 and a round trip of 2 ms. Their speed varies between runs, and by up to a factor of 2 between machines.
