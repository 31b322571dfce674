# What a server costs, and against what

Problem: the target is 20 times an SFU's attendees per core, all server work included. That figure had never
been computed, no SFU had run beside the relay, and joins were measured with 1,000 present instead of 10,000.
[sockets-driver.md](sockets-driver.md) has the earlier work on the driver.

Unless noted, figures are from an idle virtual machine with 32 AMD EPYC cores, as the median and range of
three runs, old and new alternately.

## Roofline

The driver's roofline counted only system calls. A server also encrypts each attendee's 6.4 packets per 20 ms
tick, at 0.8 µs each, and a tick has 4,625 bytes of payload.

| Path | Arithmetic | Limit | Reached |
| --- | --- | --- | --- |
| Send, UDP | 2.8 calls × 4.5 µs + 5.1 µs | 2,090 Mbit/s per core | 1,500 |
| Send, TCP | 5.3 µs + 5.1 µs | 3,560 | 1,300 |
| Control | About 1.4 exchanges a second per attendee × 8.4 µs | 85,000 attendees per core | About 35,000 |
| Join | Four X25519 operations, a key pair and a signature check: 0.35 ms | 2,900 a second per core | About 1,200 |
| `all-hands` | Per 2,222 attendees: 111 on TCP 0.058 cores, control 0.026, about 3,000 ingest packets a second 0.025 | 20,000 attendees per core | 7,400 |

Against the system calls alone (3,200 and 7,700 Mbit/s), the send paths reach 47% and 17%.

The reports of the multi-machine runs fit 0.15 cores per server and 0.2 per 1,000 attendees. At 40,000, a third
of all server time was thus independent of the audience.

## Bottlenecks in turn

1. **Wake-ups.** In a server without attendees, the scheduler took 28% and context switches 25% (partly the same
   samples). Each packet woke the poller's thread, that woke a second one to look for work, and each disk call
   restarted the monitor thread's 20 µs polling. A sleep costs about 30 µs here, and a packet 5.
2. **The recording's 50 syncs a second,** 8% to 10% of that server.
3. **The agent's WHEP output.** pion's ordinary system call per packet woke the monitor thread: 20% of the agent.
4. **The TCP write, where it stands.** It takes 12 µs instead of the bare 5.3, since on loopback it also runs the
   receiver's TCP and wakes its process. That is 37% of a server that feeds 300; encryption is 10%, and nothing
   else in user space exceeds 5%.

## Each change alone

| Change | Figure | Without | With | Kept |
| --- | --- | --- | --- | --- |
| Polled sockets (`8ed1c06`) | Attendees per core | 5,550 (4,870–5,690) | 7,120 (6,760–7,400) | Yes |
| The same | Cores of a server without attendees | 0.123 (0.114–0.123) | 0.098 (0.094–0.102) | |
| The same, one run each | Mbit/s per core to 600, UDP and TCP | 1,305 and 1,252 | 1,559 and 1,393 | |
| Syncs every 50 ms (`5879cee`) | Cores of a server without attendees | 0.082 (0.081–0.102) | 0.073 (0.072–0.080) | Yes |
| Batched WHEP writes (`5184ee9`) | Leaf agent, % of a core | 2.71 (2.40–2.88) | 2.21 (2.07–2.22) | Yes |
| No lookup per TCP packet, fewer queue readings (`d875f00`) | Mbit/s per core to 600 | 1,419 (1,179–1,439) | 1,406 (1,397–1,421) | No |
| The testbed's loop reads its TCP bridges (`2eb5a67`); busy machine, two runs each | Cores of a server's worker, 130 TCP attendees | 0.54, 0.55 | 0.37, 0.38 | Yes |
| Profile-guided build; busy machine | Simulator, µs per packet | 6.23 (5.80–6.26) | 6.46 (6.40–6.50) | No |

`5879cee`, `5184ee9` and `d875f00` ran as one pair of commits. Each benchmark depends on one of them, except
that the TCP figure includes the syncs.

## Polling

A server's loop sleeps in a raw `futex` call and keeps its processor, so one thread wakes per poll and the monitor
thread stays at its slowest rate. A posted task interrupts the sleep, so a cell sends media at once.

- An ordinary blocking call was rejected by reading the runtime: its monitor takes the processor away after
  10 ms without a reschedule, and then polls at 20 µs again.
- With 5 speakers and 100 TCP attendees on 2 busy cores, intervals of 1 and 2 ms gained nothing (586, 588 and 563
  Mbit/s per core, once each). Such a server has about as many packets as polls. The gain needs the 3,000
  packets a second of a real backbone.
- Uplink measurements and the speaker's delay control read arrival times, so packets carry kernel timestamps.
  They are limited to two intervals: with true times, a server that was paused would replay its backlog without
  noticing the pause, and forward chunks a second time.

## Measuring joins

The load failed four times before the server was measured.

| Load | Result with 10,000 present |
| --- | --- |
| 100 attendees per process, all on sockets | Saturated 32 cores; never all joined. |
| One process, peers in memory, no key agreement between peers | 2% and 4% of audio lost, in the seconds in which the load collected garbage or touched new memory. |
| The same without collections, with 256 KiB of resident heap per attendee | Half lost. A join allocates 0.4 MB, and the page faults stalled the load for 1 s. |
| A resident heap of 7 GiB | 0.01%, 0.3% and 1.5% lost, in step with the load's longest stall (38, 46 and 71 ms). |
| The same, counting audio that arrived in time apart | None missing, in three runs. |

In one run of the second load, it stalled for 0.3 to 1.7 s several times in a row, and the meeting did not recover
in the remaining 13 s. The budget was at its floor, and the server dropped 150,000 packets a second, presumably
replies to reconnecting attendees (commit `d875f00`).

## The testbed's proxy

A goroutine per bridge was a third of a server's worker, and its scheduling another fifth. Reading the bridges in
the loop lowers the total by 30%, but raises the loop's own work from 0.13 to 0.16 cores at 38,000 packets a
second. By extrapolation, 4,333 attendees take 0.4 cores of the loop. Flows that carried only probes now close after
5 s, since they filled the descriptor limit. Whether 18 servers now fit has not been tested on several machines.

## Three hours

The simulation's heap grew by 1.1 GiB an hour. Profiles every 10 minutes put nearly all of it in the checker. Chunk
bodies that attendees had allocated grew too, from 100 to 500 MiB, and then stayed there: the checker's frame
cache kept old key frames beyond the length of reused slices. With those cleared (`6013d49`), they stayed at 57 to
65 MiB from minute 11 to minute 51.

## The simulator

A full-size `all-hands` took 15 min 33 s while other jobs held a quarter of the machine, and 8 min 50 s on an idle one
(once each, at different commits). Its profile is flat: no function has more than 5.4%, and the largest are cache misses.
So we changed nothing.

## Not tried

- Writing to TCP attendees every second tick would save an estimated 15% of an `all-hands` server, and delay
  their media by 10 ms on average. The target is met without it, and quality counts for more.
- Datagrams of one length, so that one call carries a tick: in `all-hands`, UDP is a tenth of the egress.

## After cells were assigned by the servers

`BenchmarkServerAllHands` gave 5,180 attendees per core (4,890 to 5,570) on `79cac8a`, against 6,550 (5,910 to 6,900) on `df5f54c`, three runs each in turn.
The TCP and WHEP feeds and a server without attendees cost the same within their ranges. The 2,222 attendees now spread over the region's three servers, so the
benchmark charges the seeds and wake-ups of three active cells to one server's share; that is the likely cause, and was not isolated. The profile is flat: half of the
time is in system calls, 13% in context switches, and no function of the relay exceeds 1%. The benchmark's `%egress` read only the first server, and showed 0.09% for 6.3%.

## TLS, and attendees on WebSockets

`bench run` has no TLS between its proxy and a server, and one machine holds too few attendees for a server's share. So `BenchmarkServerAllHands` got TLS, and a variant whose
agents reach the servers only by WebSockets and share media within sites. Figures are attendees per core with 2,222, on an idle machine. Each pair of rows ran in turn.

| Version | UDP | WebSockets | Largest server with WebSockets |
| --- | --- | --- | --- |
| A goroutine for each connection | 4,550 | 2,100, 2,230 | 256, 243 MiB |
| Polled connections (kept) | 5,070 | 3,520, 3,180 | 198, 193 MiB |
| 1afd69d | 4,940, 5,260, 5,430 | 2,130, 2,380, 2,420 | 231 to 256 MiB |
| Polled connections, and polls every 4 and 8 ms | 5,250, 5,360, 5,550 | 3,600, 3,620, 3,700 | 193 to 201 MiB |
| Polled connections (kept) | | 3,130, 3,540, 3,610 | 177 to 214 MiB |
| With polls every 4 and 8 ms instead of 2 and 4 (rejected) | | 3,510, 3,550, 3,370 | 187 to 195 MiB |

The scheduler had taken 20% of such a server, since each report woke a thread. A connection with a session now leaves the runtime's poller, and its cell reads it in each poll.
The WebSocket library only blocks, so the server decodes frames itself. A first version dated packets by their poll, which by arithmetic overestimates a slow uplink by up to 13%.
TCP keeps only the arrival time of a read's last segment, so a connection that sends full packets also wakes the loop for 2 s.

Slower polls saved about a tenth of a server without attendees, and nothing measurable with them. They would delay media, so they were not kept.

The target of 5,900 with agents is missed. By the roofline above, 111 attendees on TCP need 0.058 cores, against 0.44 for the whole server. Their writes are 34% of the profile of
the busiest server, of which TLS is 6 points and waking the receiver on loopback another 6. The fixed cost is 0.11 cores. Next would be a write in every second
tick, and sampling only active connections in `accountStreams`, which is 9% with WebSockets.
