# Admitting a join burst

The design in [admission-by-plan.md](admission-by-plan.md) has replaced this one.

All figures are simulated, one run each.

## Problem

A region of 65,000 that filled from empty at 2,170 joins a second broke the cap in 388 windows, and had almost no audio for
50 s. The budget grows only from delivery, so at first the floor pays for everything: 2 MB/s, and 250 B/s for each attendee.

19,500 attendees in 6 s show the same in a minute of computing. The cells' counters had two causes:

- All probes went to each server's first cell, which dropped most replies. Their senders dialed TCP to two servers, at
  1,690 bytes each, which no budget paid for. After 5 s of silence they dialed again.
- Answers to waiting attendees have the highest priority, and took the whole budget. The seeds got nothing, so the
  budget never grew.

## Options

`all-hands` links. Times are from the first join.

| Version | Burst | Windows over the cap | Peak egress before delivery | Audio |
| --- | --- | --- | --- | --- |
| Before | 19,500 in 6 s | 108 | 17.9 MB/s | 60% at 19 s |
| Probes to any cell; a proved token refunds its replies; TCP handshakes become a debt; a waiting attendee asks for one answer a second and has no backup | the same | 0 | 4.6 MB/s | 94% at 13 s |
| And an exact count of waiting attendees, and a longer wait for a primary that has answered a probe | 13,000 in 6 s | 0 | 4.3 MB/s | 100% at 11 s |
| And attendees on TCP wait for those who can peer (dropped) | 6,500 in 3 s, two seeds | 0 | 2.8 MB/s | within 5 points of the previous row in every second |

`few-agents` links, where 30% need TCP; 13,000 in 6 s:

| Version | Peak egress before delivery | Audio |
| --- | --- | --- |
| The debt blocks every packet until it is repaid | 5.1 MB/s | 13% at 12 s, 100% at 22 s |
| Replies to probes and handshakes may add to the debt (dropped) | 13.6 MB/s, without end | none |
| 1,250 bytes of a handshake are charged over 5 s, and an attendee without delivery dials TCP once in 8 s | 4.4 MB/s | 18% at 12 s |
| And the forecast counts the floor of the waiting attendees, whose control traffic it already subtracted (kept) | 4.4 MB/s | 24% at 12 s |

The second row was meant to stop dropped probes from causing dials. Instead the debt dropped the answers on open
connections, so their attendees timed out and dialed again. The first limit on dials did not start anew with delivery, and an
attendee lost its audio after the third outage in 9 s.

That second version, which also cut the probes' share to 10%, slowed `all-hands` too: 38% of 6,500 had audio after 6 s, against 63%.
With the first, a burst of 4,000 that was measured only from 3 to 5 s broke the cap of the whole meeting, at 244% egress. The kept
version holds it there, and that run is now a test.

The later dial of the backup made `TestBlockedReaderDelaysNobodyAndQueuesLittle` fail, with 10.7 s of media against 10. The blocked reader was
requesting everything from its backup too. An attendee on TCP now requests nothing while both servers are silent; the test is unchanged.

## Why the handshake is charged afterwards

Deferring the TLS handshake would make the cap unconditional. But a server learns that a connection is an attendee's only
after it. A limit on all connections would queue the speakers' fallback and the console behind the burst, and Go's HTTP client
drops the ALPN list from an upgrade request, so it cannot mark the connection. Charging connections without a token would let
any host spend the budget.

## What the review found

The refund was first skipped only for a session from the same address. One token on two addresses then refunded without
bound; see [independent-check.md](independent-check.md). A person now counts once a second.

The region of 65,000 on bc0ddee had no violation, and 99% of its audio 19 s after the first join. For 12 of those seconds only a tenth had
audio: 27 cells each need their own seeds, and none can pay for main video. Filling one cell at a time was not tried.

## A small burst

The [independent check](independent-check.md) starts 120 attendees at once on three primaries. In one run of nine an attendee on TCP had no audio for 5.2 s.
The first guess, a dropped handshake reply, was wrong. A cell had lent 70% of its floor just before its first attendees arrived, and starved its seeds until the loan
returned. Joins were deferred for 1.5 s more, and by then were repeated only once a second. Attendees on TCP arrive 170 ms later than the others, so they met the deferral.

The figures are of runs on real sockets, cut to the first 6 s, on a busy machine.

| Rule | Runs | With a deferral | Longest wait for audio |
| --- | --- | --- | --- |
| Before, with and without a flood | 48 | 3 | 4.8 s |
| A small cell that is lending does not defer | 40 | 0 | 1.8 s |
| A small cell defers for 500 ms at most | Not run | | |
| No deferral once a small cell has had no new attendee for 500 ms (kept) | 32 | 5 | 2.5 s |

The first rule is better here. But it and the second also act in the first second of every full-size scenario, where deferral protects the seeds, and their effect there
was not measured. The third never acted in the start of any of the ten. That a primary lends its floor in an empty region is the root cause, and remains.
