# Control traffic that fits the floor

Figures are simulated unless machines are named. `pause-during-move` ran with `--reverse-proxy --virtual-machines`: 4,050 pages, two failovers, and a pause of all servers from 16 to 17.5 s.

## Problem

A pause of 1.5 s cost 12 s of audio on machines (n-stalls1). Without credit a region has its floor, which is 750 B/s for each of 4,000 pages, 404 for each of 13,000, and never under 250.
TCP's acknowledgments and handshakes cannot be refused, and a page that gets no `Status` fails over, which costs more. Together with STUN they took two thirds of the floor, so the seeds' video could not
earn the next credit. The conserving mode was meant for this, but a cell announced it to each page by a `Status`, after the damage.

**Invariant.** Without credit, TCP's own bytes, `Status` and the primary seeds' audio take at most half of the floor, at any size and after any fault.
A report's timeline has the three for each second, and `TestUnrefusableEgressFitsHalfOfTheFloor` checks their sum.

## What a page sent and caused

For one page and second, on seed 7301. A packet counts under its first message. "Steady" is the 3 s before the first fault, and "after" the 4 s from 17 s.

| | Steady, before | Steady, now | After, before | After, now |
| --- | --- | --- | --- | --- |
| **Packets to servers, in sessions** | 3.72 | 3.16 | 3.21 | 2.67 |
| `Report` | 1.02 | 1.02 | 1.15 | 1.05 |
| `Ping` alone | 0.34 | 0.16 | 0.61 | 0.36 |
| `TrainPacket` | 1.51 | 1.43 | 0.59 | 0.28 |
| `Demand` | 0.18 | 0.17 | 0.25 | 0.26 |
| Requests for chunks and manifests | 0.18 | 0.18 | 0.35 | 0.52 |
| `Signal` | 0.39 | 0.12 | 0.03 | 0.09 |
| **Session handshakes and probes** | 0 | 0 | 0.16 | 0.03 |
| **STUN requests** | 1.86 | 1.29 | 1.83 | 1.34 |
| **Bytes of `Status`** | 184 | 62 | 135 | 70 |
| **Bytes of TCP's acknowledgments** | 101 | 79 | 118 | 95 |
| **Bytes of TCP's handshakes and retransmissions** | 35 | 39 | 67 | 43 |
| **Bytes of STUN answers** | 108 | 75 | 37 | 42 |

Three things were not expected.

- Packet trains were the most frequent packet: up to 46,000 a second while the mesh was rebuilt, against 4,100 reports.
- A dial of a backup sent its key confirmation six times, because a backup says nothing until the first ping. That was up to 11,900 packets a second after a failover, and TCP loses none.
- Reports are cheap. One costs an acknowledgment of at most 52 bytes, a fifth of the smallest share of the floor.

## Choice

One number replaces the mode. A cell's **allowance** is its income for each member on TCP. The server signs the lowest of its cells in every manifest, in one byte, so a change costs no message.
A page takes the floor's allowance as soon as manifests stop at its supplier too. Each kind of traffic has a cost and a share (`attendee/allowance.go`), from which its rate follows, as in RFC 3550, section 6.2.

| Traffic | Rule | At 4,000 pages on the floor |
| --- | --- | --- |
| `Status` | On a change, and otherwise by the floor's allowance. The primary's signature on the manifests shows that it runs. | Every 4 s |
| Pings to the backup | Half as often | Every 7 s |
| Other packets | Batched beyond a quarter of the allowance. Seeds are exempt. | 3.6 a second |
| A backup's dial, a move that needs a dial | A random turn within a twelfth of the allowance | Within 31 s |
| Packet trains, further associations | Likewise | Within 41 s; none |
| Requests, leases and faults | Under 3,400 B/s, none for what the supplier's supplier lacks too | |

The allowance also falls when the cell has under 30% of idle processor time, and it doubles at most every 400 ms. In a small meeting even the floor's allowance is ample, so nothing changes there.
Agents on UDP cause no egress that a server cannot refuse, and keep their `Status` each second.

## Results

`pause-during-move`, one run each. The figures are the second from which 90% was on time; the targets are 19 and 22.

| Version | Seed | Audio | Main video |
| --- | --- | --- | --- |
| Before | 7301 | 25 | After 31 |
| The allowance alone, two drafts | 7301 | 23 and 24 | 29, and after 27 |
| With the primary audio path paid first | 8401 | 18 | 21 |

The last row is one seed, and a smaller test of the same fault passes or fails with unrelated changes, so n-stalls1 stays open.
The allowance alone cuts TCP's bytes and `Status` after the pause by a third, and does not end the collapse: the second audio path then takes the room. Its parts were not measured apart,
because a run costs 10 core-minutes and smaller regions do not collapse.

On machines (`server-stalls`, 4,050 pages, 4 vCPUs for each server), the seconds from which audio and main video were at 90%, against targets of 23 and 26. Only one run was valid by the emulator's lag.

| Version | Runs |
| --- | --- |
| Before | 36 and 43 behind a proxy; 34 and 46, and 40 and never, with TLS |
| The allowance | 23 and 25 behind a proxy (valid); 29 and 38, and 23 and 26, with TLS |
| With the primary audio path paid first, and leases from neighbors | 22 and 23 with TLS |

After each failover the busiest cell is still about 90% busy for 10 s, on machines as in the simulator, mostly with the count of packets.

**The invariant** is the highest share of the floor in any 5 s, behind a reverse proxy. The failover and the reload run with a cap of 1%, so that they have no credit.

| Pages | Pause | Reload | Failover | Restart |
| --- | --- | --- | --- | --- |
| 500 | 3% | 15% | 12% | 34% |
| 4,000 | 35% | 48% | **62%** | **86%** |

It did not hold after a failover or a restart of 4,000 (n-control1), and 13,000 were not run. See [below](#the-invariant-after-a-restart) for the later figures.

**The main job.** `all-browsers --scale 0.2 --seed 8402` on 4f699e0f has 8,004 pages, and took 70 core-minutes. It has no violation, 99.999% of the audio, 99.98% of main video and 99.78% good sessions.
It misses two of 14 targets: egress is 7.04% against 7%, and `mesh_egress_share` 1.23% against 1%. Control is 0.17 points of that egress and TCP's own bytes 0.05, so the pages that only servers can feed (5.98) decide the first.

## What failed, and what was left

- **A ping in every tick.** The first version asked for a `Status` when the signer changed, and a growing cell made that ping optional again. 1,600 pages then sent 35,000 pings a second. Only the count by message type showed it.
- **All further associations at once.** When the allowance passed the threshold, every link added its associations, and 1.4 MB of signals met the floor. The mode had released one member at a time. Each page now has a rank.
- **A ramp in the page** was rejected on paper. A page whose own audio stalls briefly would stay on the floor's allowance for a second. The cell ramps instead.
- **Rarer reports from leaves** came [later](sampled-reports.md). The cap's rule accepts credit only 2 s after the delivery, so a report of every fourth second would have to count four times. That makes the cap statistical,
  and the tracker, the directives and the census all take 1.5 s without a report as absence. It would save a quarter of a page's packets and up to 39 B/s, which the invariant does not need. The gain would be processor time.
- **More time for a busy server that signs** ([patch](../patches/busy-signer.patch), not applied). A saturated cell answers late, and pages then dial others. The patch extends the timeout while that server's manifests arrive, and asks for
  no padding while the allowance is scarce. On seed 8401, main video rose from 83.9% to 85.7% and `rescue_priority` fell from 6,469 to 2,459, but TCP's handshakes after a failover did not fall, and
  `TestRegionWithManySeedsRecoversFromAPauseOfAllServers` failed narrowly (87.8% against 90%). Those handshakes, 2 to 3 MB in a second, are probably the whole group's dials of its next backup.
  The next step is to pace them by the floor's allowance even with credit, while the old backup stays.
- **Held reports stay.** They carry a failed cell's credit to the backup, which the allowance does not replace.
- **The cell's health and the redial spread stay in `Status`.** A manifest is the server's, and both change seldom.
- **One selector of servers** came [later](server-selector.md).
- **STUN keepalives** are refusable, and remain the largest control cost in a steady meeting. A browser sends them for each association, and a page cannot stop that.

## The invariant after a restart

With the allocator and the change below, 4,000 pages take **48%** of the floor after a failover and **58%** after a restart, on one seed. So n-control1 stays open for the restart.
Nothing was changed for the failover, and its margin is within the noise. Its test's cap of 1% also leaves that region with half of its audio.

The guess had been that `RedialSpread` is too short. The timeline showed instead 8.3 MB of handshakes in one second. The restarted servers reset the old connections 2 s after the kill. A page that skips its `Status`
did not suspect its primary yet, so its next `Ping` opened a new connection, to a server that did not know the session. At 1,600 pages that did not happen. A page whose media has stopped now drops such a link.

| Restart of 4,000 pages, on another seed | Most TCP bytes in a second | Audio in the 8 s after the servers' start |
| --- | --- | --- |
| Before | 8.3 MB | 72% |
| No reopened connection | 1.8 MB | 73% |
| + Handshakes get a quarter of the floor (**dropped**) | 4.2 MB | 61% |

With the longer spread, more pages play video before their turn, and those all dial within a second. A quarter for the dials of a failover changed nothing: 49.7% against 49.8%. TLS resumption was not tried.

## Requests to a busy cell

On machines whose servers share their processors with proxies, a cell that falls behind stays over 90% busy. Every page then asks, for up to 40 manifests a second. From reading, a scarce allowance only batches those
requests for up to 300 ms, after which most are obsolete and still served. A patch made no request while its packet would wait. [The cause was found later](late-cell.md).

The simulator does not show that state. In `pause-during-move` on seed 8501, the patch took audio from 91.0% to 91.2%, `rescue_priority` from 17,575 to 12,483, and main video from 78% to **74%**.
One run on machines, invalid by lag, gave no verdict: 394,000 audio rescues in 15 s against 376,000 and 401,000 without it. So batching is not their cause.
The next step is to find why so many pages ask before their supplier says that it starves.

In that run, up to 17,000 packets of uplink trains a second were the largest load for 10 s after each fault, beside 7,000 STUN requests and 4,000 reports. The allowance and the tracker release trains until a cell is
85% busy, so a busy cell alone is no sign of overload then.

## States of an attendee on TCP

| State of an attendee on TCP | Evidence | It sends its server |
| --- | --- | --- |
| Steady | The manifests say so: its cell has 500 such members, ample credit, and no news for 6 s. | One report in four, which counts four times. |
| Served | Its primary signs the manifests. | Reports. It gets a `Status` on a change, and otherwise every 1 to 10 s, by the size of the audience. |
| Scarce | The allowance is under 3,400 B/s. | No request, lease or `Fault` for what its supplier's supplier lacks too: the subtree's root asks. |
| Source stopped | Manifests are overdue at its supplier too. | The same as on the floor. It leaves the search for a server to the seeds. |
| In doubt | Another server signs, or none has for 2.5 s. | A `Ping` that must be answered. See [failover](../../docs/design/protocol.md#leave-and-failover). |
