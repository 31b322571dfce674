# The sockets driver

Problem: servers are paid for by the core, and the agent runs on 40,000 laptops. The targets are 4 times
an SFU's 257 Mbit/s per core, half the roofline, and 3% of a core for a leaf agent.

Unless noted, figures are from an otherwise idle virtual machine with 32 AMD EPYC cores, on loopback, as
the median and range of three runs; old and new versions ran alternately. The same commit differed by up
to 25% between machines, so compare only within a row. The SFU was not run beside them.

## Design

A loop serializes its machine with a mutex, not a channel. The goroutine that receives a packet runs the
machine and flushes its output: no copy, no queue to bound, and one wake-up. A channel design was not
built; the unit costs below show that its second wake-up would cost more than the packet.

## Roofline

Bare system calls from C to 250 sockets in turn, one run on a lightly loaded machine:

| Call | µs |
| --- | --- |
| UDP send of 1, 2, 5 and 16 segments of 1,000 bytes, receiver with GRO | 4.3, 4.3, 4.9, 5.3 |
| The same, receiver without GRO (loopback segments in the sender's time) | 5.6, 8.1, 12.6, 21.0 |
| TCP write of 5,000 bytes | 5.3 |
| One sleep and wake-up of a thread | 48 |

An attendee receives 5,050 bytes per 20 ms tick in 6.4 packets, which form about 2.8 runs of equal length.

| Path | Arithmetic | Limit |
| --- | --- | --- |
| Server, UDP, a call per packet | 6.4 × 4.3 µs | 1,470 Mbit/s per core |
| Server, UDP with GSO | 2.8 × 4.5 µs | 3,200 |
| Server, TCP | 5.3 µs | 7,700 |
| Leaf agent | About 200 wake-ups a second × 48 µs; 50 signatures × 83 µs; 330 WHEP packets × 4.3 µs | 1.5% of a core |
| Agent with 25 neighbors on one stripe each | The same, and 2,000 packets a second × 4.3 µs | 2.4% |

So a server is limited by its number of system calls, and an agent by its number of wake-ups. The
wake-up figure is an upper estimate: on the idle machine the whole leaf driver took 0.7%.

## Each change alone

The driver alone (`internal/driver/native`). Servers in Mbit/s per core, agents in percent of a core.

| Change | Path | Without | With |
| --- | --- | --- | --- |
| `recvmmsg`, `sendmmsg`, raw calls and timerfd, no GSO | UDP | 505 (490–514) | 1,322 (1,306–1,329) |
| GSO | UDP | 1,322 | 2,739 (2,488–2,780) |
| GRO at the receivers | UDP | 2,173 (2,126–2,361) | 2,739 |
| Raw calls and batches | Leaf | 2.97 (2.92–3.14) | 1.47 (1.42–1.73) |
| timerfd instead of a runtime timer | Leaf | 1.47 | 0.76 (0.73–0.88) |
| The same | 25 neighbors | 2.88 (2.56–3.04) | 1.73 (1.65–2.34) |
| Writing from the machine instead of a goroutine per connection | TLS | 948 (885–956) | 1,923 (1,906–2,054) |
| Frame header in place, without the library's buffer | TLS | 2,073 (1,639–2,275) | 2,553 (2,501–2,554) |
| The same | TCP | 2,276 (2,137–2,448) | 2,702 (2,572–2,937) |

Whole processes (`internal/testbed/systemtest`):

| Change | Path | Without | With |
| --- | --- | --- | --- |
| UDP sockets outside the runtime's poller | Server, UDP | 990 (963–1,004) | 1,256 (1,211–1,404) |
| `GOMAXPROCS=1` in the agent | Leaf with WHEP | 4.03 (3.49–4.12) | 2.94 (2.46–3.04) |
| One goroutine sends all viewers' packets in batches | Server, WHEP | 138 (127–151) | 328 (325–331) |
| One TCP connection at a time waits for the machine | Audio played by 1,000 present, one cell overloaded by joins | 49% (45–50) | 93% (92–96) |

The last two rows were not alternated. The old WHEP figure is at reduced quality: in the alternating run
the old version did not reach full quality within 45 s, and so gave no figure.

Frames used to be split into chunks that alternated in length by one byte, which ends a GSO run every
second packet. They now have equal lengths. That change was not measured alone.

## Where it stands

The driver reaches 88% of the UDP limit and 35% of the TCP limit. A profile of the TCP path had 63% in the
kernel at about three times the bare call's cost: caches are cold after 20 ms, and the call wakes a real
receiver. The whole server, with encryption, reports, ingest and recording, gives 1,214 (1,190–1,408) over
UDP and 1,157 (1,106–1,199) over TCP at `2f0d3b0`; alternating with it, `f3be0ff` gave 1,356 (1,325–1,430)
and 1,157 (1,132–1,177). A machine whose host was busy gave 1,038 (871–1,174) and 918 (910–1,105). On the
quiet one that is 4.5 to 4.7 times the SFU's earlier figure, and under half of the roofline.
The leaf agent is at its
3% target, not under it. A third of its time is pion's output and an eighth is the runtime's monitor
thread, which pion's ordinary system calls wake.

[server-cost.md](server-cost.md) continues from here.

## Wrong guesses and failures

- **Batching alone should gain nothing,** by the bare costs, yet it gave 2.6 times. The old cost was not the
  calls. The runtime's poller watches every socket for room to write, so each packet that left woke
  another thread, and each ordinary call woke the monitor thread. The first cause stayed hidden in the
  driver's benchmark, where no second thread waits in the poller. A profile of the real server showed it
  as `sock_wfree` and `epoll_pwait`, 25% together. A nested epoll instance that watches only for input
  removed it, for one more descriptor per socket.
- **A cork on the TCP socket,** to join the WebSocket library's two writes, cost a copy into a cold buffer.
  Writing the 4-byte header ourselves made both unnecessary.
- **Join storms seemed to cost 18% to 34% of the audio** even on 4 cells. The load was at fault: the first
  1,000 attendees became everyone's relays, and shared one process with 4 cores. With 100 attendees per
  process the loss is 1.2%, together with packets dropped over budget. The benchmark now reports idle cores.
- **An overloaded cell collapsed.** Probe replies came after the 170 ms at which attendees try TCP. Thousands
  of connections then queued for the loop's mutex ahead of the one UDP reader, which sent still more
  attendees to TCP. A second mutex admits one connection at a time.
- **Lowering the handshake limit** from 2,500 to 1,000 a second per cell then kept attendees off TCP, but
  did not save audio (90% played against 93%), so it stays. The handshake is only 23% of the server's
  time in a join storm; the rest is packets and wake-ups. A join costs about 0.8 ms in all.
- **A server bound to all addresses** replied from the address of the outgoing interface. In the first test
  with real NATs the advertised address was another, and every attendee fell back to TCP. UDP ports are
  now bound to the advertised address when the host has it.
