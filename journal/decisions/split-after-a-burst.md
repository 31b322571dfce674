# A group splits only after a burst of pages

First audio in `cold-burst-browsers` had grown to over 9 s at the 99th percentile. All figures are simulated at full size for 13 s, one run each.

## Causes

The guess was that the budget had become too small. A trace of each page (seed 7101, the first 11 s) refuted it: 99% of the sessions took at most 5.4 s, and the median page
had audio 0.4 s later. In the first 10 s of the burst, control messages and TCP took about two thirds of 130 MB, seeds 15%, single feeds 19%, and leases and requests 3%.

| Cause | Change |
| --- | --- |
| The census excluded pages only while their requests were deferred. With an ample budget, pages are admitted between ticks, which did not extend that state. The group split while thousands were still queued, and those of other groups waited 1.5 s for a move. | The census excludes them until 3 s after the last admission with a backlog. |
| The repeated NAT discovery ends about 50 ms after the first Join. The second Join reported the pending supplier, which a symmetric NAT cannot reach. The tracker adopted it, and the dial timed out after 2.5 s. | A page that has received nothing cancels its dials when its NAT proves symmetric. |

## Results

The two changes were measured only together.

| Seed | First audio, p99 | `audio_stall` | Audio on time | First video, p99 | Egress |
| --- | --- | --- | --- | --- | --- |
| 7101, before | 9.4 s | 1 | 53.9% | 11.5 s | 10.3% |
| 7101, after | 6.6 s | 0 | 65.2% | 11.4 s | 9.4% |
| 7102, before | 9.9 s | 1 | 42.9% | 12.0 s | 12.6% |
| 7102, after | 7.4 s | 0 | 47.6% | 12.4 s | 13.0% |

**Seed 7102 still misses the target of 7 s.** One cell now holds all pages for some seconds longer, and these runs end before that later split is complete.
The rise from 7.4 s on ccd8d6c to 8.7 s on f45cb72 was not bisected.

## Other options

- **A first cohort three times as large** delayed the sessions: 6.5 s at the 99th percentile.
- **Only audio, while many wait, for members outside sites without UDP or behind symmetric NATs** gave 8.8 s with an `audio_stall` by itself, and first video after 13.4 s (seed 7101). It was not tried with the two changes.

## Handshakes at the rate of the cell

First audio later rose again, to 7.7 s and then 8.4 s. The guess was a slower growth of credit since 3841077, but the median of every half second of arrivals was
under 6.4 s. Once it had credit, the server granted up to 8,000 TLS handshakes a second, while its one cell accepts 2,500 sessions and drops the other initiations
at random. The queue was then empty, a sibling stopped yielding, and pages that reached it first waited 1.5 s for a move.

A server now grants only as many handshakes as its cells in use accept, so the pages keep their order. Seed 7101, one simulated run each:

| Version | Measured time | First audio, p99 |
| --- | --- | --- |
| Before | 13 s | 8.37 s |
| Fewer measurements of uplinks, for the levels that a backlog gets | 11 s | 7.22 s |
| That, and full video for one in eight of the queue too, once there is credit | 11 s | 9.38 s |
| **The limit of handshakes** | 11 s | 6.94 s |
| The limit, and fewer measurements | 11 s | 6.98 s |
