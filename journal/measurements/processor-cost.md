# Processor and memory cost, up to release 1afd69d

Unless noted, a figure is the median and range of three runs of commit 4128a0f on an idle virtual machine
with 32 AMD EPYC cores and Linux. That commit is older than the current egress budget, cells and storage. The first
version, 7d8a397, ran in turn with it. All traffic is on loopback, where the sender also pays for delivery to the receiver and no network
card is involved, so measure again on your own hardware. Sizing turns the figures into servers.

```sh
go test ./internal/testbed/systemtest -run '^$' -bench . -benchtime 5x
```

The benchmarks read the CPU time and memory of unmodified `meshrelay` processes from outside, so ingest,
backbone, recording and reports are included. An attendee plays about 1.85 Mbit/s. The TCP fallback runs
without TLS, which adds 6% to the driver's cost. The load needs 32 idle cores and 10 GiB.

## Summary

| Figure | Measured | First version |
| --- | --- | --- |
| Attendees per server core, `all-hands` with 40,000 | 3,010 (one run of f3ba92d), 13 times the best SFU | Not run |
| The same, one server's share on loopback | 7,400 (6,460 to 7,440) | Did not finish |
| Mbit/s per core to agents, UDP | 1,500 (1,490 to 1,520) | 330 (310 to 400), a tenth of the media |
| The same, TCP | 1,300 (1,230 to 1,330) | 1,250 (1,170 to 1,260) |
| The same as a share of the roofline, UDP and TCP | 72% and 37% | 16% and 35% |
| Audio lost by 10,000 while 2,000 join a second | None missing; 0%, 0% and 0.08% played late | 0.5% missing, 16% in all (one run) |
| Server memory per tracked attendee | 10.1 KiB (9.9 to 10.5) | 8.4 (one run) |
| Agent as a leaf | 2.3% of a core (2.2 to 2.4) | 3.0% (2.9 to 3.2) |
| Agent with 25 downstream neighbors | 3.9% (3.9 to 4.3), uploading 11 Mbit/s | 7.0% (6.8 to 8.3), uploading 44 |
| Agent's resident memory | 34 to 36 MiB | 34 to 36 |

The agent's figures include its WHEP output. The rates per core are payload played by 300 attendees, with the
cap lifted. The roofline is the cost of the bare system calls and the encryption: 2,090 Mbit/s per core over
UDP and 3,560 over TCP.

## SFUs

The table is of a separate comparison with df5f54c, whose harness is not in this repository. It gives attendees per core, as the median and range of three runs in turn. Each server was pinned to one core of an idle
8-core machine, and its processor time was read over 20 s. 120 pion clients on loopback took the six streams of `all-hands`, with
NACK and without congestion feedback, and received at least 99% of the packets. Pinning matters: unpinned on 32 cores, LiveKit gave 128.

| SRS 7.0 | Medooze 1.156 | Janus 1.1, streaming | LiveKit 1.13 | meshrelay df5f54c, WHEP | The same, UDP without the mesh |
| --- | --- | --- | --- | --- | --- |
| 236 (232 to 246) | 232 (229 to 234) | 201 (190 to 226) | 193 (186 to 202) | 227 (208 to 227) | 580 (566 to 599) |

## Attendees per server core

The goal is 20 times the best SFU, or 4,700. The 3,010 above are the attendee-seconds of the
run of 40,000 over its servers' 2,240 processor seconds, both with the warmup. That build lacked
the polled sockets, which gave 28% more on loopback.

`BenchmarkServerAllHands` runs all 18 servers and 12 speakers, and puts one server's mean share of 2,222
attendees on one of them. It has no loss, NAT, churn or speaker switch, so it is an upper bound. That server
uses 0.30 cores, of which 0.09 is what every server uses without attendees.

A server reads its UDP sockets every 2 ms (ingest) and 4 ms (cells) instead of waking for each packet. That
adds a few milliseconds to the path of a chunk, which the simulator does not model. It needs Linux and a
`net.core.rmem_max` of at least 1 MiB; otherwise each packet wakes the server.

## Joins

`BenchmarkServerJoins` lets 4,000 attendees join in 2 s, onto 10,000 on one server with 4 cells. All newcomers
play audio 1 s later. The server uses 0.29 cores before and 1.4 (1.3 to 1.6) during the joins. A single
cell with 4,000 present also takes them without losing audio, on 0.9 cores (0.8 to 1.0). The meeting has
audio only, and about the egress budget of one with video. The attendees reach the server by real sockets and
each other in memory. Audio is "played late" if it arrived in time and the load was too busy to play it.

## Three hours

```sh
meshrelay bench simulate scenarios/all-hands.yaml --scale 0.01 --duration 3h
```

One run of commit `359288e` had no violation. Heap profiles give the 18 servers' live memory.

| Half hour | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Egress | 8.7% | 10.0% | 10.6% | 9.4% | 8.9% | 8.9% |
| Main video on time | 99.99% | 99.56% | 99.30% | 98.77% | 99.99% | 99.75% |
| Heap of all servers, MiB | 277 | 283 | | 281 | | 282 |

Audio was 99.9998% or more in each. Only the recording's index grows, by about 0.3 MiB per server and hour. The
simulation itself grows by 1.1 GiB an hour, which is the checker's log of every chunk.

## The sockets driver alone

These figures are of an earlier commit, and include no encryption of packets.

```sh
go test ./internal/driver/native -run '^$' -bench . -benchtime 120x
```

| Path | Measured | System calls alone |
| --- | --- | --- |
| Server to 250 agents, UDP | 2,830 Mbit/s per core (2,270 to 2,860) | 3,200 |
| The same, TCP | 2,700 (2,570 to 2,940) | 7,700 |
| The same, TLS | 2,550 (2,500 to 2,550) | |
| Agent as a leaf | 0.7% of a core (0.7 to 1.1) | |
| Agent sending one stripe to each of 25 neighbors | 2.0% (1.6 to 2.2) | |

The last column is computed from the cost of bare calls with warm caches and no receiver to wake.
Batching and segmentation offload exist on Linux only. On macOS and Windows the driver makes one system
call per packet, and its cost there is not measured.

## The simulator

All of `all-hands` on 1a506c5 took 13 min 16 s and 16.5 GiB. On an idle virtual machine with 32 AMD
EPYC cores, a packet of that run costs 6.8 µs of one core, and up to 12 µs under other load, most of it in
cache misses on the attendees' state. An attendee of `all-hands` accounts for about 330 packets a second, and the
18 servers and 12 speakers cost 0.3 core-seconds per simulated second at any scale. The last line of the progress
output gives a run's own figures. A region's servers run on one core, which limits a run of one region to about 20
cores. On Linux the heap uses transparent huge pages if they are set to `madvise` or `always`.

A played frame costs about 80 ns (`go test -bench PlayFrame ./internal/testbed/checker`, AMD EPYC).

## Sessions

`go test ./internal/link/session -run '^$' -bench .` on one core of a shared AMD EPYC virtual machine,
median of three runs:

| Operation | Real cryptography | Simulator's stand-in |
| --- | --- | --- |
| Send and receive one full packet, no allocation | 1.0 µs | 0.27 µs |
| Answer one initiation, without checking the credential | 225 µs | 23 µs |

## Operator commands

These are three runs on a busy 32-core AMD EPYC virtual machine, with three servers on loopback without TLS. While the commands up to `start` ran,
40,000 pages followed the current meeting's events. They were no members of the mesh, and no media flowed.

| Step | Time |
| --- | --- |
| `create`, `schedule`, `retention`, `list`, `end` | 0.04 to 0.08 s |
| `start`, until the new meeting admits people | 2.2 to 2.3 s |
| `delete`, for a report of 40,000 people and no recording | 0.07 to 0.11 s |
| `meshrelay deployment`, which only writes files | 0.03 to 0.05 s |
| 40,000 early links, each on a new connection, 16 at a time | 8.1 to 8.2 s |

```sh
go test ./internal/testbed/systemtest -run '^$' -bench OperatorCommands -benchtime 1x -count 3
```

## With TLS, after that release

These figures of `BenchmarkServerAllHands` were the manual's at 142c7c7.
With TLS and 2,222 attendees on an idle machine with 32 AMD EPYC cores, it gives 3,540 attendees per core on WebSockets (3,130 to 3,610 in three runs),
and 5,070 on UDP (one run). Those on WebSockets are agents that stand in for pages, without their signals and STUN.
