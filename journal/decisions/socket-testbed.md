# The testbed on real sockets

Unless stated otherwise, figures are from one 32-vCPU AMD EPYC virtual machine that ran other work at
the same time, so CPU figures are uncertain by tens of percent.

## Showing emulated addresses to an unmodified server

A cell tells attendees the source address that it observes, and they infer NAT types and sites from it.
So the server process must see one IP address per site and one port per mapping.

| Option | Verdict |
| --- | --- |
| A network namespace and a TUN device per server | Needs privileges. Not built. |
| A PROXY protocol header that the server trusts | One socket and exact addresses, but a receive path that only the testbed would use. Not built. |
| Map public addresses into 127.0.0.0/8, and bind one connected socket per flow | Chosen. No privileges and no change to the server. It is Linux-only, and costs a descriptor per flow. |

Ports map by rotation, so that the ones that must be exact (no NAT, cone NAT) lie between the workers'
ports and the ephemeral range. A symmetric NAT's later ports can collide with other programs; they fall
back to any free port, which changes nothing, since nobody can dial such a mapping.

## Sending early, holding at the receiver

The sender's side of the link model yields an arrival time when a packet is enqueued. The packet is sent
at once and held by the receiver. The real network's delay (about 1 ms between our machines) is thereby
hidden inside the emulated one, and whatever exceeds it shows up in the lag figure. The link model's TCP
has no timer for packets that the driver loses, so its segments travel over real TCP between workers.

## A site does not fit one goroutine

The link model first required a site's hosts to share a goroutine. An office of 200 verifies 200
signatures of 62 µs for each manifest: a burst of 12 ms, 50 times a second, which alone breaks the 10 ms
limit. Hosts are now dealt to all loops, and a mutex guards each site's link.

## Where the time goes

With 18 servers, 12 speakers and idle attendees, the worker used 2.6 cores and the servers 5.5, for
only 50,000 packets/s. Context switches and `sendmmsg` dominated: about 10 µs per datagram.

- Guess: the scheduler's hand-over of processors around `nanosleep` and `epoll_wait` is the cost. Raw
  system calls and a 1 ms instead of a 250 µs interval for the servers' loops gave 2.2 cores against 2.2
  in adjacent runs. No gain was measurable; the change stays because it wakes less often.
- Packets between two servers of one worker crossed three pairs of sockets, and now cross two. Not
  measured alone.
- A timer wheel was planned. The binary heap takes 0.5% of a worker's time, so it stays.

With real attendees, Ed25519 verification is 24 to 33% of a worker, and the kernel 33%. An attendee costs
1.15 to 1.5% of a core. The verification takes 62 µs with the standard library, 66 µs with circl and
31 µs with curve25519-voi, whose last release is from 2023; we kept the standard library. Sharing
verifications among attendees, or bundling the packets of many attendees into one datagram, would remove
most of both costs, and with them the claim that every attendee does its own work on its own socket.

Load matters well before saturation. On 8-vCPU machines, 200 attendees used 3 cores with at most 0.01%
of stages late; 400 used 4.6 to 5.1 cores, and 7 of 11 scenarios were invalid, with p99 lags of 12 to
73 ms. Late attendees ask for more rescues, which makes them later.

## Power loss

`SIGKILL` leaves the page cache. `kill_server` therefore cuts each file at the first extent whose allocation is still
delayed, and a build without `fsync` then loses 5,543 saved chunks in `testdata/small.yaml`. Dirty pages from `cachestat`
were considered first, but a dirty folio can also hold synced bytes. Before that existed, we cut the
power of virtual machines, with each of the 18 servers on its own machine and 390 attendees in
North America (build 1940df4, pull-ahead). The workers that lost power were started again to read their
disks, so these reports are marked invalid and their egress figures are incomplete.

| Power cut | Saved chunks missing | Longest audio gap |
| --- | --- | --- |
| One server, back after 8 s | 0 | 40 ms |
| All three servers of the region, not restarted | 0 | until the end |
| The same, in a build whose `DiskSync` skips `fsync` | 16,059 | until the end |

The last row is the control: the check can fail.

## The climb to 40,000

All machines had 8 vCPUs. The plan was 230 machines with 4; at 2.5 to 3 cores for 170 to 200 attendees,
plus more than one for the network's tunnel, those would not have been valid, and we did not try them.

| Attempt | Result |
| --- | --- |
| 2,000 on 15 machines; 10,000 on 78 | Valid, no violation. In the second, three machines stalled together for 2 s, during the worst seconds of the run; the longest gap was 4.5 s. |
| 40,000 on 256, started 114 s late by mistake | Everyone joined at once. North America's proxy loops were late for over 90% of stages. Stopped. |
| 40,000 on 256, 18 servers | The proxy loops fell behind at about 35,000 packets/s, or 1,500 attendees per server. Half of a loop's time was `sendmmsg`. Stopped. |
| North America alone on 96, with bundling | On time up to 80,000 packets/s, all 13,000 attendees present. At 41 s the loops fell up to 4 s behind, attendees dialed every cell, the workers reached their limit of 20,000 descriptors, and the speakers could not reconnect. |
| 40,000 on 256, with bundling and 27 servers | Valid by a small margin (lag 9 ms), no violation, egress 7.10%, audio 99.988%, main 99.75%. |

Bundling means that a dedicated server's worker exchanges all client packets over one TCP connection per
worker, each packet waiting up to 10 ms but leaving 2 ms before it is due. A second goroutine makes the
loop's `sendmmsg` calls, and the tunnel's MTU went from 1,500 to 60,000. The three changes were measured
only together.

We do not know what tipped the fourth attempt over at 41 s. Egress had doubled in the 4 s before, to
345 MB/s. Nor do we know whether a real server would recover from such a flood: the testbed failed first.

Two observations about the relay came from these runs. During the first 15 s of the warmup at full size,
only half to three quarters of the owed audio was on time. And at `--scale 0.01`, `unreliable-peers`
exceeded the egress cap in 11 windows of a valid run (build 0608bb0), while greedy attendees were active.
One later run of it, on one machine with build 99425e8, had no violation. Five runs that were
invalid through overload also exceeded the cap, the last of them with that later build.

## Agreement with the simulator

`testdata/small.yaml` at `--scale 4` (build 99425e8, one run each) gave egress of 21.1% and main video of
60.1% with 3 workers, 20.7% and 59.5% with 1,000 workers, and 22.3% and 60.6% in the simulator.

## Later changes

Attendees of a worker now share sockets and successful signature checks, which was rejected above, because 200 pages per machine were already late.
[The runs on machines](../measurements/pages-on-machines.md) have the figures.
Due times, the timer wheel that was rejected above, TLS, the probe and the packing of parts are in [pages-per-vcpu.md](../measurements/pages-per-vcpu.md).
