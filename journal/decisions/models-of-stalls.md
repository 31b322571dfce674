# Models of stalls and of virtual machines

## The problem

The simulator was wrong about [the pause of all servers](../bugs/m3-pause-of-all-servers-with-many-seeds.md) three times. On machines, `server-stalls` played 86% of its audio and 58% of its main video. The same seed simulated gave 97% and 95%.
Without processor time, a failover leaves 13 primary seeds where machines had 36 to 56, and backlogs drain at once.
No scenario could freeze a process either, except by a pause, during which nothing is owed.

## Virtual machines

`--virtual-machines` gives a server 7 µs for each packet sent and 45 µs for each received. Servers wait for their processor 12 ms of every 52, and a quarter of the attendees 15 ms of every 35.
These values are **tuned** to saturate a cell of 2,500 pages after a failover. Measured gaps of real hosts were 7 ms at the median and 30 ms at p99, with a median steal time of 12% and up to 55%.

`pause-during-move` on 1b181d26, with a pause from 16 to 17.5 s:

| Second | 17 | 18 | 20 | 22 | 24 | 26 | 28 | 31 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Audio, % | 18 | 45 | 51 | 81 | 63 | 89 | 96 | 98 |
| Main, % | 1 | 1 | 1 | 1 | 1 | 1 | 1 | 13 |

That resembles the collapses on machines, which lasted 12 and 15 s. It takes 20 core-minutes, so I looked for a smaller run for the marked test of n-stalls1:

| Pages | Variant | Seconds after the pause until audio, and main, pass 90% |
| --- | --- | --- |
| 2,000 | No failovers before | 1.5, and over 6; the mesh had not formed in 16 s |
| 1,600 | As the scenario, 10 s of warmup | 0.5, and 5.5 |
| 800 to 1,600 | Packet costs raised in proportion | Unusable: audio or video was already missing before the pause |
| 800 | Groups of 200 and shallow trees, no failovers | 0.5, and 2.5 |
| 800 | The same with the failovers (**the test**) | 0.5, and over 6 |

No smaller run loses audio as the full one does, because the floor does not shrink with the audience. The test shows only the loss of video, so only the full scenario and machines can close the bug.

## Process stalls

`process_stalls` freezes a program's timers and input. The schedule depends only on the plan, so all versions of the relay meet the same stalls.
The stalls of machines in `stalls-cluster` are fitted to the link emulator's lag in full-size runs. Their long tail is that of overloaded workers, not of hosts. The model freezes SCTP with the page, which a browser runs on another thread.
A run on sockets refuses the key, since a worker runs many attendees on one loop.

The prototype let the end of a preemption also end a stall. A node now has a set of causes, and runs when that is empty.

Workloads and the campaign draw stalls, policers and large offices from seed 12,000,000 on. The workloads' stalls take under 0.5% of the attendees' time, so 99% of the due audio stays reachable.
The checker's due quality does not know policers: a policed attendee can use TCP, and where servers cannot pay for that, a workload can fail without a bug.

The first runs of those seeds:

- **Campaign,** 298 seeds: 4 failed. In 12000162 and 12000299 a policed attendee used the fallback region; both pass since the changes for policers. 12000032 is [n-outage11](../bugs/n-outage11-attendee-without-any-server.md).
  In 12000153 a whole export is not complete after a speaker's full disk and crash, without any stall. Only one of the 298 had a large office.
- **Workloads** of up to 400, before the changes for offices and policers: 16 of 28 missed a due level, and 6 of those had `audio_stall`. They were not traced.
