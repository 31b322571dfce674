# What TCP sends on its own

## The problem

A cell charged 90 bytes of headers for each packet that it wrote, and a handshake for each session. Two kinds of run broke the cap: thousands
of pages that waited for the start, and throttled downlinks. Counting the servers' wire bytes by kind showed why.

| Run | Uncharged | Fullest window |
| --- | --- | --- |
| 900 pages join in 4 s, not live | Acknowledgments, 4.7 kB of the 16.7 kB that a page's join cost | 1.21 of the limit |
| Workloads 43 and 74 | Retransmissions, up to 460 kB/s against a floor of 2,100 | 1.02 |
| 200 attendees on TCP, throttled to 250 kbit/s | Retransmissions, and queues that left in a later window than their charge | 2.39 |

## Charging

The driver reports each connection's acknowledgments and retransmissions, from `TCP_INFO` or the link model, and the cell debits them every 100 ms.
Only connections with a session count, or anybody could drain the budget.

| Step, each on top of the one before | Fullest window of workloads 43, 74 and 17 |
| --- | --- |
| Before | 1.02, 1.02, over 1 |
| Debit afterwards, and count the queue at a window's start | 0.93, 0.87, 1.09 |
| No video for a connection that retransmits, close it while overdrawn, siblings leave a debt unused | 0.92, 0.83, 0.50 |

In workload 17, 600 attendees took leases while credit was ample. TCP then retransmitted 7 MB in the two seconds after delivery had stopped.

| Wrong first version | What happened |
| --- | --- |
| Closing removed the client | Its driver reconnected, the cell ignored the old session's requests for audio, and the checker counted `rescue_priority`. The session now moves to the new connection, whose handshake had never been charged either. |
| Retransmissions also stopped planned video | An office's only feed stalled at each key frame on a narrow line: 20% of main video instead of 91%. |
| A debt was measured against a window's expected limit | That extrapolates a server's transfers, so idle servers reported debts and throttled the busy one. |
| Repeating a handshake on TCP only after 400 ms | The office test passed on 3 of 9 seeds instead of 8. I did not find out why. Reverted. |

## Making a waiting page cheap

Charging alone had cost half of the audio at the start ([data-channels.md](data-channels.md)). A page's join cost 16.7 kB, and an idle page 330 B/s
against the floor's 250. 13,000 pages that join in 30 s and wait for 35 s have 22 kB each in all.

| Step | Audio in the first seconds |
| --- | --- |
| While conserving: no backup, one association, one `Status` in 3 s. 3,250 pages that join in 10 s and wait 15 s | 14% |
| Admissions and measurements paced at a page's cost, no collapse verdict before the start | 79% |
| Two packet trains. 13,000 pages | 2% |
| The same with 5,500 pages that join in 13 s and wait 18 s | 6% |
| Pages move to their cell before their admission, and not after | 36% |
| Requests in batches, no directive resent on TCP, conserving ends one page at a time | 99.0% |

The last step was the decisive one. At the start the seeds' video outruns the floor for a second, every page asks the server about 15 times a second,
and the acknowledgments of those requests alone took 2.4 MB/s. That starved the audio's seeds, and then nobody stopped asking.

13,000 pages (seed 28) then had no violation and a fullest window of 0.89. They had 86%, 95% and 99.7% of their audio in the first three seconds, and
77% to 88% of their main video in its first five.

## Answering a paid connection

When handshakes had overdrawn the budget, the cell dropped its answers to them, and each page dialed again. With 1,500 pages a second into an empty region, the
fullest window had 1.16 of its limit. The answer to a handshake on TCP, and one `Status` a second, are now sent even then and debited afterwards: 0.83, with
one connection for each page. Answering only handshakes gave 1.26. A server does neither in its first 5 s: with 40% of its floor, the debt kept
a burst of 4,000 agents from any delivery.

13,000 pages in 6 s still break the cap, with 1.07 instead of 1.74, and have almost no audio after 8 s. Each costs 2.3 kB before any media, and brings 1.25 kB
of a window's floor, so 10 MB pay for 1,900 a second. The remedy is to pace the server's TLS handshakes. It is not built.

## The first seconds of a burst

The rule has no allowance for a meeting of 1,000, and the measured time may be any interval. No relay can meet it for every interval:

- A frame is played 480 ms after its capture, so an interval that ends 480 ms after the first packet has egress and no delivery. Holding the
  first packet back only moves that interval, and a relay does not know when measuring starts.
- 4,000 joins, 30% of them on TCP, need 1,200 x 1.7 kB + 2,800 x 0.2 kB = 2.6 MB of handshakes, and so 10.4 MB of delivery. That is
  1,700 attendee-seconds of audio, or 420 with the picture, each of which needs its handshake, a link and the playout delay first.

| Egress and delivery in MB, from the first join | 1 s | 2 s | 3 s | 4 s | 5 s | 6 s |
| --- | --- | --- | --- | --- | --- | --- |
| `cold-burst` | 3.2, 1.1 | 6.5, 13 | 11, 45 | 15, 84 | 20, 242 | |
| 4,000 in 1.5 s, on servers that have just started | 2.8, 0 | 6.2, 0 | 7.3, 0 | 8.9, 4 | 10.8, 17 | 12.7, 86 |

The smallest change of the rule that a relay could meet is to give the meeting the floor of one window for each region, 15 MB in the second
row. It is not adopted.

A cell of which most members wait now refuses whatever does not raise delivery, until its egress is under the cap's share. Over the third to the fifth second
of the second row, four seeds gave 12%, 17%, 21% and 32% with that rule, and 14%, 15%, 28% and 31% without. That difference is within the noise: a key frame that
comes 0.2 s later halves the delivery of so short a time. Halving the floor's lead, more probe replies and later backups changed nothing.

## Limits

- A handshake that never reaches a session is not charged. In the burst above, about 900 agents dialed TCP because their probes were dropped.
- Behind a reverse proxy, and in `bench run`, the kernel does not see the lossy part of the path.
- The model acknowledges every second segment. Linux also acknowledges a lone segment, and none that it answers at once.
