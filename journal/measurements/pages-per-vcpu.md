# Pages for each vCPU

## Questions

A worker carried about 35 pages for each vCPU on machines, mostly in invalid runs, so 100,000 pages did not fit into 2,048 vCPUs. One machine cannot
show what the stalls of virtual machines and the tunnel between them cost.

1. How many pages does a vCPU carry in a valid run of one region of 4,000, and does a probe predict which machines spoil a run? That needs 6 machines
   of 4 vCPUs for the servers and 7 of 8 vCPUs for the pages, and a few more of each to select from.
2. Does the mesh of 1b181d26 still collapse in `server-stalls` on this testbed, with 4 vCPUs for each server, and what does the redesigned mesh do on
   the same machines, in alternating runs?

## Answers

1. **84 pages for each vCPU** of the pages' machines, at 1.2 Mbit/s. Two of seven such runs of the steady meeting were valid by [today's rule](../decisions/testbed-lag.md), and one of them also by the earlier one:
   its p99 lag in real time was 6 ms, and the other's 16 ms. Machines are then half idle. What spoils a run is steal time that a probe does not foresee. 101 and 127 pages were invalid, and so were 63 at 2.5 Mbit/s,
   all before the threads shared their loops.
2. **1b181d26 still collapses,** in five of six runs. The redesign loses 3 to 10 s of audio where that release loses 8 to 28 s on the same machines, and its main video is often still late. [The runs](#the-pause-of-all-servers) are nearly all invalid.

The machines are virtual, with AMD EPYC processors. Their network is a user-space tunnel on the same vCPUs, with an MTU of 60,000 and a round trip of 2 ms. Their speed varies between runs, and by up to a factor of 2 between machines.

## Each change alone

Two workers of one meeting, one with the change and one without, ran 180 pages each at the same time on the same four Xeon vCPUs, as if they had eight. Then they swapped roles.
The gain is the geometric mean of their ratios of processor time for a stage. The prototypes' gains were measured one run after another.

| Change | Gain | Runs | Prototype |
| --- | --- | --- | --- |
| Huge pages | 1.20 | 2 | 1.16 to 1.24 |
| Shared chunk copies and digests | 1.10 | 2 | 1.11 to 1.16 |
| 100 pages in a loop, instead of 25 | 1.09 | 4 | 1.15, with 200 |
| Timer wheel and due times | **1.00**, with 30 pages in a loop. It changes the lag. | 4 | 1.11 |
| These four together | 1.42 | 4 | 1.5 |
| References to repeated payloads | 392 to 150 Mbit/s between four workers | 1, and 2 with it | 484 to 158 |

On machines, two runs switched among five ways to wake the loops every 3 s, so that all met the same neighbors. These are the means of the six machines of pages in each run.

| Loops wake | Cores | Stages late in real time, % |
| --- | --- | --- |
| Every 1 ms | 3.65, 3.82 | 2.3, 4.0 |
| **Every 2 ms** | 3.42, 3.67 | 0.6, 5.1 |
| Every 3 ms | 3.33, 3.49 | 1.9, 2.5 |
| Never sleep | 6.24, 6.65 | 1.6, 2.0 |
| Every 1 ms, and run no other's overdue loop | 3.61, 3.74 | 2.0, 3.5 |

- **Spinning** halves the late stages at best, and takes that time from the host's other machines, which may be ours. Rejected. A server's proxies stay at 1 ms, since the server times packet trains.
- **Running another's overdue loop** gained nothing there, with little steal time. On a server's machine with 55% steal time, 6% of the stages were late with it and 18% without, in adjacent runs.
- **Three loops for each of seven threads,** instead of six single loops, costs 5% more time and helps most. In seconds with under 5% steal time, 0.6% of a machine's stages were late in real time instead of 2.6%;
  with 5% to 15%, 3.9% instead of 7.5%; above that, a fifth or more either way. Before it, one loop fell 300 ms behind on a machine that was half idle. Seven single loops were no better than six.
- **A ballast** makes the garbage collector run about once a minute instead of every 15 s; each run took over 100 ms. Its effect on validity is not measured alone, and a pair of overloaded runs showed none.
- **A server's niceness of 10.** In a storm of rescues its proxies waited for its threads. The lag at servers in `server-stalls` was 183 ms without, and 10 to 57 ms in six runs with it. The server then gets
  what the proxies (up to 1.4 cores) and the tunnel leave, and its cells count the wait as busy time. So 4 vCPUs here are harsher than 4 vCPUs of a real server.

A page costs 4.5 to 5.5 ms a second, against a roofline of 1.2 ms with its state in the cache. The profile is flat: no function has over 3.5%, and the top ones are the first reads of a page's
store, associations and links. A page gets about two events in a slice, so nearly each misses the cache. Only longer slices would change that, and packets to servers cannot wait for them.

**Wrong guess:** the first figures for the changes alone showed no gain for any, on two kinds of machine. The script had built the wrong commits.

## Runs for the first question

Each has 4,050 pages and six servers with TLS on 4 vCPUs each. "Steady" is `server-stalls` without its events, with warmups of 30 to 60 s. Lags are `observed`, `server`, `transfer` and `real_time` at p99, in ms.
Steal is the mean of the worst machine of pages, and of servers.

| Cluster | Run | Worker | Pages per vCPU | Steal, % | Lags | Valid | Audio, % | Main, % | Egress, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `server-stalls`, profiled | 1 ms, 6 loops | 84 | 7, 7 | 4, 183, 3, 11 | No | 81.5 | 45.8 | 8.9 |
| | 44 s, with the two worst machines | The same | 84 | 39, 33 | 40, 63, 114, 151 | No | 99.8 | 93.9 | 7.3 |
| | The same | No takeover | 84 | 28, 57 | 9, 16, 34, 59 | No | 100 | 100 | 6.7 |
| | The same | Spinning | 84 | 16, 57 | 5, 59, 10, 12 | No | 99.99 | 87.3 | 7.0 |
| | The same | 2 ms | 84 | 26, 44 | 6, 33, 11, 23 | No | 99.95 | 99.6 | 7.0 |
| 2 | Steady, on the worst six of eight | Five ways, 6 loops | 84 | 5, 6 | 3, 7, 3, 16 | **Yes** | 100 | 99.4 | 6.8 |
| | The same | Five ways, 7 loops | 84 | 11, 6 | 4, 10, 13, 41 | No | 99.96 | 98.2 | 7.1 |
| | Steady, profiled | 1 ms, 7 loops | 127 | 11, 7 | 143, 203, 273, 321 | No | 95.9 | 12.0 | 16.5 |
| | `server-stalls` | The same | 84 | 12, 8 | 5, 57, 14, 36 | No | 77.3 | 38.2 | 9.2 |
| 3 | Steady | 2 ms, 6 loops, ballast | 84 | 11, 42 | 5, 17, 22, 45 | No | 100 | 99.6 | 7.0 |
| | Steady | The same | 101 | 15, 27 | 87, 146, 183, 251 | No | 99.7 | 95.3 | 9.0 |
| | Steady | 1 ms, 6 loops | 101 | 13, 47 | 40, 71, 97, 132 | No | 99.4 | 88.7 | 8.6 |
| | `town-hall` as one region, 320 s, no events | 2 ms, 6 loops, ballast | 63 | 13, 27 | 46, 128, 126, 181 | No | 97.2 | 59.0 | 8.9 |
| | Steady | **Shared loops** | 84 | 8, 33 | 2, 8, 3, 6 | **Yes** | 100 | 99.98 | 6.7 |
| | Steady | 6 loops | 84 | 29, 25 | 29, 37, 68, 115 | No | 99.97 | 97.5 | 7.5 |
| | Steady | Shared loops | 84 | 37, 30 | 6, 18, 26, 46 | No | 100 | 99.99 | 7.0 |
| | Steady | 6 loops | 84 | 25, 27 | 4, 8, 12, 33 | No | 100 | 99.99 | 6.7 |

Only the two runs of `server-stalls` have violations: 5 and 6 `audio_stall`.

The run that is valid by both rules, from its `time.md`. Times are ms, and the joins are 160 a second into a cold region.

| Phase | Limit | Half of the machines | Last | Typical request | Slowest 1% | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- |
| Join to first audio | 65 | 5,239 | 6,159 | 982 | 5,423 | 8% steal time, against 1% |
| Capture to arrival of audio | 109 | 267 | 272 | 196 | 268 | The same machine |
| Capture to saved on two disks | 50 | 170 | 183 | 130 | 178 | Waiting for others |
| Reading and verifying the recording | 284 | 194 | 965 | 194 | 965 | 34% steal time, against 2% |

In the measured time the pages' machines computed for 44%, were in the kernel for 8%, waited for the host for 2% and were idle for 45%. The servers' had 6%, 16%, 10% and 68%.

**100,000 pages at 2.5 Mbit/s do not fit with a margin yet.** At that bit rate a page took 7 ms a second while it had only 59% of its main video. At the load of the valid run that is 60 to 65 pages for each vCPU at best,
or about 1,600 vCPUs, and the 29 servers take 232 more. That leaves a tenth to select from. The next step is a valid run at that bit rate with shared loops, and then one region of 13,000, whose workers each have 20 peers.

## The pause of all servers

`server-stalls` with 4 vCPUs for each server. "1b181d26" is that release's relay under this testbed. The others have the signed allowance for control traffic, and the later ones also pay the primary audio path first.
"From" is the second of the measured time from which India's audio and main video stay at 90% or more; all servers pause from second 20 to 21.5. The target is 23 and 26.
"Under 90%" counts the seconds of audio, and "control" is egress without media over delivered bytes, with TCP's own part. Servers logged at the debug level. Lags and steal are as above.

| Seed | Relay | TLS | From | Under 90% | Audio, % | Main, % | Egress, % | Control, % | `audio_stall` | Steal, % | Lags | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8324 | 1b181d26 | No | 36, 43 | 16 | 83.2 | 54.4 | 7.4 | 0.76, 0.23 | 5 | 12, 22 | 5, 14, 19, 41 | No |
| 8324 | 1b181d26 | Yes | 34, 46 | 28 | 60.9 | 30.4 | 9.2 | 1.06, 0.34 | 8 | 10, 17 | 3, 26, 4, 12 | No |
| 8324 | 6d051db6 | Yes | 29, 38 | 12 | 87.3 | 57.5 | 8.7 | 0.68, 0.21 | 0 | 10, 21 | 8, 36, 31, 72 | No |
| 8324 | 6d051db6 | No | 23, 25 | 4 | 94.2 | 89.1 | 6.9 | 0.32, 0.10 | 0 | 16, 25 | 4, 10, 10, 29 | **Yes** |
| 8341 | 6d051db6, profiled | Yes | 23, 26 | 6 | 94.7 | 83.9 | 7.4 | 0.45, 0.13 | 0 | 25, 17 | 4, 19, 25, 43 | No |
| 8351 | 1b181d26 | Yes | 40, never | 28 | 73.1 | 31.8 | 9.7 | 1.17, 0.41 | 9 | 24, 14 | 5, 40, 18, 27 | No |
| 8351 | 8b6a5279 | Yes | 22, 23 | 3 | 96.9 | 88.9 | 6.8 | 0.40, 0.11 | 0 | 28, 27 | 11, 28, 53, 56 | No |
| 8351 | 8b6a5279, `egress.allocator` | Yes | 22, never | 5 | 95.0 | 54.9 | 9.1 | 0.78, 0.25 | 0 | 35, 19 | 10, 36, 63, 96 | No |
| 8352 | 1b181d26 | Yes | 40, 47 | 25 | 79.1 | 36.8 | 8.7 | 0.97, 0.34 | 9 | 35, 24 | 3, 22, 10, 17 | No |
| 8352 | 8b6a5279 | Yes | 24, 31 | 10 | 94.6 | 74.0 | 7.8 | 0.55, 0.16 | 0 | 16, 15 | 4, 19, 25, 33 | No |
| 8352 | 8b6a5279, `egress.allocator` | Yes | 22, 39 | 4 | 96.0 | 70.2 | 7.9 | 0.51, 0.20 | 0 | 34, 20 | 21, 74, 97, 125 | No |
| 8353 | 7c5e39b1 | Yes | 22, 24 | 3 | 97.0 | 88.6 | 6.9 | 0.39, 0.11 | 0 | 26, 28 | 5, 19, 26, 38 | No |
| 8353 | 1b181d26 | Yes | 23, 34 | 8 | 93.6 | 72.3 | 9.1 | 0.61, 0.22 | 0 | 25, 13 | 8, 37, 47, 68 | No |
| 8353 | 7c5e39b1, `egress.allocator` | Yes | 22, 31 | 4 | 96.1 | 71.3 | 8.1 | 0.55, 0.16 | 0 | 17, 13 | 3, 12, 8, 17 | No |
| 8354 | 7c5e39b1 | Yes | 22, 48 | 3 | 96.4 | 79.2 | 8.1 | 0.52, 0.16 | 0 | 36, 13 | 11, 92, 90, 125 | No |
| 8354 | 1b181d26 | Yes | 36, 47 | 19 | 82.4 | 41.3 | 10.0 | 1.00, 0.34 | 5 | 31, 13 | 18, 472, 131, 330 | No |
| 8355 | 7c5e39b1 | Yes | 22, 37 | 4 | 94.7 | 65.7 | 8.1 | 0.57, 0.19 | 0 | 23, 35 | 8, 41, 31, 44 | No |

The first five ran on cluster 3 with 72 pages for each vCPU, and the others in this order on cluster 4 with 63. Its hosts were busy: 18 of the 30 machines had over 10% steal time in some probe.
A first series there was stopped before it began, to add machines, and we selected the machines again before seed 8353. No run has another violation. The four clusters took 148 core-hours.

- **1b181d26 collapses in five of six runs,** with and without TLS. In the two that we traced, afterwards India's servers send 1.5 to 3.5 MB/s for 10 s, of which 1.2 to 2 are control and 0.5 TCP's own, while the busiest cell is 20% to 40% busy. It waits for the budget.
- **The redesign has no `audio_stall` in eleven runs.** Of the five on cluster 4 with default settings, four meet the target for audio and two also that for main video. In one other, main video was back at second 24 and fell again.
  With `egress.allocator`, audio is back at second 22 in all three runs, and main video later than by default on each seed: in the first the servers sent only 1.2 to 2.5 MB/s until second 25.
- **The processor is the second limit.** Each pause of 0.9 s starts a storm in which the busiest cell is 85% to 97% busy for about 10 s, against 25% before, and control takes 4 to 12 MB/s. Its loop then spends 25% on writes, 20% on reads,
  18% on handling packets, 12% on `accountStreams` and 12% on the feed. The tracker is not the cost; the number of packets is.
- **Nearly all runs are invalid,** by steal time and because the storms fill the servers' 4 vCPUs, which they share with the proxies and the tunnel. On each seed the redesign has more audio and main video than 1b181d26, but the target is not confirmed.

## The probe

`bench probe` loads every vCPU half of each millisecond. Its **speed** is stable: it ranged from 0.16 to 0.51 among machines and mostly repeated within 15%. A worker's cost follows about its square root, which is the weight.
Its **steal time** finds machines that are bad now, and does not foresee the next ones. Two with 19% and 27% had 1% to 39% in the next runs. Others went from under 1% to 37%, 42% and 57% within minutes,
and one from 18% to 1%. So probe before each run, start a fifth more machines than needed, and expect to repeat runs. A run cannot move pages, and the rule pools all machines: among 200, the few that are bad
must stay under 1% of the packets between machines. Whether they do is not measured.

## TLS, causes and parts

- The proxy opens the real TLS connection when the emulated ClientHello arrives, and the emulated answer waits for it. So the server paces handshakes as it would outside. Each is a full one with ECDSA and X25519MLKEM768. Pages do not download their files.
- A session's packet gets its cause when the page decrypts it, from the simulator's decoder. One that is lost has none.
- A part had a checksum for each chunk: 1.0 MB for a server and 1.9 MB for ten speakers in 110 s. Now the merge regenerates a speaker's checksums, and a server sends one for 128 chunks.
  Sending only 8 bits for a chunk, or only sums on both sides, would have left chunks unchecked. In the run of 320 s at 2.5 Mbit/s, servers' parts had 37 to 87 kB, and those with 540 pages and a speaker 227 to 236 kB.
  The one with two regions had 272 kB, above the aim of 250, and Brotli instead of gzip then made its summary 49 kB smaller. A class's `max_window_egress_share` is now interpolated within seconds; a region's stays exact.

## The server

With TLS, India's three servers carried 2,740 pages for each core in the first valid run, at 1,333 pages each, and the three of Europe, with ten speakers and 50 pages, used about 0.2 cores each. `perf` of one in a steady run:

| TCP writes, with TLS's 4 | Reading and handling packets | Feed | Waking | `accountStreams` | UDP writes | Disk |
| --- | --- | --- | --- | --- | --- | --- |
| 34% | 18% | 10% | 9% | 8% | 4% | 3% |

A third of the writes' time is loopback's receiving side. Encrypting twice costs 6% in all. No part was changed, since only fewer packets would gain much.
`planTable` took 1.05 ms for 32 groups and 77 ms for 128, every 100 ms. Counting the groups once for each placement made that 0.07 and 2 ms (`BenchmarkPlanTable`).
