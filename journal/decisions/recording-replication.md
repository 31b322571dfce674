# Saving chunks: acknowledgments, replication and resends

## Problem

A chunk is saved with two acknowledgments, and must then survive one crash, and a second disk loss a minute
later. Disks come back old or empty, and cannot know it.

## Polls instead of pushed acknowledgments

Considered: servers push an acknowledgment after each fsync, with an incarnation number so that the speaker
can forget those of a server that restarted. That fails when the server never comes back to announce its new
incarnation: its old acknowledgment pairs with a second one minutes later, and the chunk is "saved" with one
copy. Acknowledgments need an age, and only the speaker's clock can give it.

Chosen: the speaker polls every 50 ms with its own send time, and an answer counts for 2 s from that time.
The server keeps no state per speaker, and loss needs no handling. It costs 25 ms on average. With 1% loss and
one of three servers killed, paused, isolated, full, slow or failing fsync, the slowest chunk was saved after
470 to 580 ms.

The same 2 s reach into the stale state. A server that lost a chunk may reconcile before its sibling has that
chunk, while the speaker still counts the old acknowledgment. So only a pass that starts after 2.25 s ends it.

## All servers hold everything

Considered: exactly two copies, with repair when a server is declared lost. That needs a failure detector and
agreement on who repairs. Chosen: each server fetches whatever a sibling has. It costs half as much disk again
with three servers, and most chunks already have their second copy when a disk is lost.

Wrong guess: a fixed 200 ms request timeout would do on a LAN. With 10% loss, 3 of the first 24 seeds of the
random fault test were still stale 12 s after the last fault, because each lost request idled the transfer.
A timeout of three round trips (at least 10 ms) fixed all of them.

## Segments that fail recovery

200 seeds of the random fault test passed; 6 of 2,000 failed, all in regions of two servers. An fsync failed
while a server recovered its last segment. The server logged that, forgot the segment, reconciled, and called
itself complete; then the other disk was lost. The chunks were still on the first disk, but were never copied
again, and an export would have claimed completeness without them.

Such a segment is now retried, and rewritten because a second fsync proves nothing. Until then the server is
stale and marks its lists as partial. After the fix 2,400 seeds passed.

## Resend rate

The test is a 6 MB backlog on a 500 kB/s uplink, of which live media takes 300 kB/s; the limit is 80 ms of queue.

| Controller | Longest queue |
| --- | --- |
| Every 200 ms: × 1.25, or ÷ 2 above 15 ms over the minimum round trip | 124 ms |
| × 1.125, and pause as soon as one sample is above 15 ms | 89 ms |
| Also halve above 5 ms, so that the slowly rising minimum does not learn a standing queue | 58 ms |
| Baseline from mean round trips of the last 2 to 4 s, margins scaled by jitter, pause while live video waits (chosen) | 60 ms |

The third passed its test and failed in the simulator. On a link whose delay or jitter rose, it took the rise
for a queue and stayed at 8 kB/s. `saved_share` of one speaker over 60 s, with the link changed for 20 s, at a
commit whose live sender also dropped most video on these links:

| Link | Third | Chosen |
| --- | --- | --- |
| Delay 20 ms, jitter 8 ms, 1% loss, 5 Mbit/s | 75.6% | 88.5% |
| Delay 100 ms, 5% loss | 72.2% | 88.2% |
| Jitter 20 ms | 73.7% | 76.6% |

Once the live sender no longer dropped video on these links, all three reached 100%.

A baseline that adapts can learn the queue that live media keeps, and then take the link from it. So the live
sender tells the spool when it is waiting, and resends yield. That signal first stayed on after a speaker
stopped publishing, because its loss estimate was no longer updated, and the backlog drained at 8 kB/s
(campaign seed 70023). It now holds only while video is published.

## Planted bugs

| Bug | Caught by |
| --- | --- |
| Acknowledging before fsync | 9 of the 12 default seeds of the random fault test |
| Saved with one acknowledgment | 12 of 12 |
| Ignoring an fsync error | 9 of 12 |
| Never stale | 2 of 12, and directed tests |
| Acknowledgments never expire | A directed test only |
| No fsync of a recovered segment; no wait before the reconciling pass | Nothing at first. Each now has a directed test. |
