# The simulator's model of a page

## The problem

Forty real pages fill 32 cores, so pages can be judged at scale only in the simulator. A model of the whole page would be a second
implementation. Instead the model replaces only `datachannel.Driver`, and the signalling, the associations and the mesh are the shipped code.
Its packets have the layout of a session's, so the checker needed no change.

## Bytes

From a capture of two Chromium 156 pages in one network namespace, with IP headers:

| Item | Chromium | My first guess |
| --- | --- | --- |
| Opening, DTLS client | 2,638 B: 124, 92, 1,228, 291, 483, 94, 146, 114, 66 | 2,744 B |
| Opening, DTLS server | 2,480 B: 92, 128, 1,227, 545, 68, 94, 146, 114, 66 | 2,660 B |
| Idle, each way | 82 B/s: a check of 124 or 128 B every 2.65 s, and an answer of 92 B | 86 B/s |
| A message | 78 B and padding to 4 | 82 B |
| An acknowledgment | 78 B for every second message, without loss | The same |
| STUN | 48 B and 60 B every 10 s | The same |

The model now uses these figures, so its test of them checks the model's packet counts and is no independent confirmation. The retransmission
timeouts of the handshake, 100 ms for DTLS and 1 s for SCTP, are assumed and not measured.

## Delay under loss

The reference is an earlier measurement of Chromium: 30 frames a second in messages of 1,100 bytes, a key frame every 2 s, and losses in
bursts of two. It has one run of about a minute for each row, so its own p99 is uncertain. The model runs for 10 minutes, and 3 ms are added for processing.

| Rate, one-way delay, loss | Chromium's p99 | Delayed acknowledgments only | Immediate under 10 packets of window (chosen) |
| --- | --- | --- | --- |
| 1,840 kbit/s, 20 ms, 0.5% | 152 ms | 176 | 150 |
| 1,840 kbit/s, 20 ms, 1.5% | 390 | 883 | 576 |
| 1,840 kbit/s, 40 ms, 0.5% | 915 | 883 | 776 |
| 300 kbit/s, 20 ms, 0.5% | 66 | 63 | 63 |
| 300 kbit/s, 20 ms, 1.5% | 75 | 190 | 63 |
| 300 kbit/s, 40 ms, 0.5% | 94 | 123 | 123 |
| 150 kbit/s, 20 ms, 0.5% | 33 | 23 | 23 |

The first model waited 200 ms for an acknowledgment after each timeout. Chromium's SCTP library has the option
`immediate_sack_under_cwnd_mtus`, whose default is 10. With it, four rows are within 20%, and the others are off by +48%, +31% and −30%.
The goal of 20% in every row is not met. It also means that a lossy link costs its receiver twice the acknowledgments.

## A repeatable comparison

One minute of one association has too few losses for a p99. `chromium_test.go` therefore runs up to 24 associations at once in one page, each
through its own relay on loopback, which uses the loss process of the model's test. Each row has about 37,000 messages, and the machine was busy.
The first column shows that two of the three misses above were noise in the reference.

| Rate, one-way delay, loss | Chromium | Model before | Growth | And whole messages only | And misses leave the window | And fragments (chosen) |
| --- | --- | --- | --- | --- | --- | --- |
| 1,840 kbit/s, 20 ms, 0.5% | 183 ms | 150 | 143 | 156 | 150 | 170 |
| 1,840 kbit/s, 20 ms, 1.5% | 366, and 365 in a run of four times the length | 576 | 456 | 823 | 910 | 623 |
| 1,840 kbit/s, 40 ms, 0.5% | 1,101 | 776 | 630 | 1,183 | 1,063 | 1,170 |
| 300 kbit/s, 20 ms, 0.5% | 65 | 63 | 30 | 63 | 63 | 63 |
| 300 kbit/s, 20 ms, 1.5% | 74 | 63 | 63 | 103 | 296 | 70 |
| 300 kbit/s, 40 ms, 0.5% | 124 | 123 | 90 | 90 | 123 | 123 |
| 300 kbit/s, 40 ms, 1.5% | 173 | 270 | 123 | 170 | 316 | 170 |
| 150 kbit/s, 20 ms, 0.5% | 31 | 23 | 23 | 30 | 30 | 30 |

The last column is of 40 simulated minutes, and the others of 10. The four changes follow the source of Chromium's SCTP library:

- **Growth.** In congestion avoidance, acknowledged bytes count toward the next increase even while the window is not full.
- **Whole messages.** The first model exceeded its window by up to one packet.
- **Misses.** A chunk leaves the window with the first acknowledgment that misses it, and is lost with the third.
- **Fragments.** Under six packets of window, a fragment fills the rest. It delivers nothing, but one more packet in flight halves the chance that a burst
  takes them all and starts the timeout of 400 ms.

With the consent checks below, which shift the random draws, the last column reads 183, 723, 1,210, 63, 70, 123, 163 and 30.
Seven rows are within 10%. **The second is up to twice too high,** and its test allows that. That association is close to saturation, and the model has about one timeout a minute on it. Answering
FORWARD-TSN chunks changed nothing (630 ms), and filling each packet with a fragment of the next message made it worse (803 ms). Doing that at every window gave 643 ms, and 1,463 ms in the third row.
A forced stall confirmed the timeout: Chromium sent again after 420 ms. No link outside a LAN carries that rate
on one association while media flows.

The same relays count bytes. They showed that a new association sends its first consent checks faster: 3,934 B in its first 10 s, where the model had about 3,400.
The model now has four checks at 0.9 s, which is fitted to that figure. Its idle second (84 B against 90) and its message (1,182 and 41 B against 1,181 and 42) were not fitted to this run.

## What flatters a page

- It takes no processor time, and its timers are exact. A worker's are rounded up to 4 ms when they are nested.
- All its associations share one port, so a NAT mapping is open before a link's own STUN request, and a link never fails on a mapping of its own.
- A site's NAT always allows hairpinning, which helps a cone NAT without mDNS.
- Its TCP is the model of the server's BBR in both directions. A laptop's CUBIC may measure its uplink lower.

## Backoff, bursts and `bufferedAmount`

Three things in the source of Chromium's stack were missing from the model. It now has them, with tests of the first two.

- `bufferedAmount` falls only when the queue is empty, or by over 100 KiB (`SctpDataChannel::MaybeSendOnBufferedAmountChanged`). The page's limits of 12 to 60 kB therefore bound what was sent since the queue was last empty, not what waits.
- The retransmission timeout doubles, up to 3 s. But each new message repeats the FORWARD-TSN chunk, at most once per round trip, and its answer resets the timer. So the backoff grows only while the path is down.
- One message, acknowledgment or timeout releases at most four packets (`TransmissionControlBlock::SendBufferedPackets`).

p99 in ms, in the two rows of the comparison above that changed most:

| Row | Chromium | Model | Backoff | Four packets | Both | Both, with FORWARD-TSN |
| --- | --- | --- | --- | --- | --- | --- |
| 1,840 kbit/s, 20 ms, 1.5% | 365 | 723 | 763 | 696 | 936 | 536 |
| 300 kbit/s, 40 ms, 1.5% | 173 | 163 | 170 | 136 | 136 | 170 |

Backoff without FORWARD-TSN took the model further from Chromium. With it, the other seven rows are within 6%, and the known miss is halved.

The relay is no worse on the corrected model. Means of eight scenarios of pages from the full comparison set, on 1b181d26:

| Model | Audio | Main | Egress |
| --- | --- | --- | --- |
| Today's | 99.56% | 64.7% | 7.7% |
| Corrected, with an exact backlog | 99.73% | 67.6% | 7.6% |
| Corrected, with Chromium's `bufferedAmount` | 99.68% | 65.4% | 7.7% |

Nearly all of the last difference is `office-wifi`, whose result was then bimodal. After the changes for offices, two new seeds of it gave 95.4% and 98.2% with the exact backlog, and 97.9% and 98.0% with Chromium's.
So I left the page's limits as they are. A page cannot learn the true backlog, and an estimate from the least window would overfill the queue during a timeout.

**Why it was merged late.** It changes the packets of every simulated page, and on each of three later commits it flipped one test whose seed must pass: twice seed 1 of `TestLastServerOfARegionKeepsManyPagesFromTheFallbackRegion`,
and then `TestMeshOutlastsARestartOfAllServers/pages`, with 95 dials against a limit of 75. That test exceeds its limit on three of six seeds without the patch (67 to 131), and on four of six with it (57 to 160).
The two campaign seeds that failed with its first version now pass.

Most of those dials are no lost links. A cell without credit withdraws the relays' second paths of audio, and assigns them again about 6 s after the restart, so the count depended on whether
that fell into the run. On five seeds there were 48 to 71 such dials, and 8, 8, 24, 37 and 112 others. The test bounded the two kinds separately for a while, which allowed half as many more in all. It has its earlier total again, and the bound on the others.
