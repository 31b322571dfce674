# n-weak1: random workloads exceed the egress cap

**Found by** `bench workloads --max-attendees 2000`: 12 of 326 seeds from 3100000, and 17 of 320 from 2000000. A trace of each half second compared the bytes on the wire with what each account had debited.

| Kind | Seeds of the 29 | State |
| --- | --- | --- |
| A window spans the start of a split between a region and its fallback region | 19 | Fixed |
| Handshakes and their retransmissions, on connections that never get a session | 2000242 and 2000573 ([n-cap12](n-cap12-cut-off-server-answers-its-queue.md)), and a part of 3100353 | Open |
| The 25% of a whole meeting of under a minute that has an outage | 8 | Open |

## The start of a split

**Cause.** [Both accounts](x4-home-servers-unreachable.md#two-floors) mint the whole floor until they learn of a split, and ceded only what they minted afterwards. Windows count 60% of the floor 4 s in advance,
so each side began with up to 4.7 MB that the other had too. A restart, a pause and a healed partition each added the floor of their duration. In seed 3100267 the guests spent 1.1 MB in half a second on a share of 28%.

**Fix.** When a split begins, and after a pause in one, each account keeps only its share of the floor that it counts in advance. It keeps the same share of what its open windows have left unspent,
less what the partner is using. It never loses what it has spent, so no server goes into debt for the past.

**Rejected on paper.** Scaling all past floor by the share silences the side that had used it. Debiting the partner's use makes a window's limit fall, which the account's proof forbids.

**Test.** `TestWindowsThatSpanTheStartOfASplitHoldOneFloor` has greedy cells on both sides: up to 138% of the floor before. `TestReturnFromTheFallbackRegionKeepsTheCap` is seed 3100357.

**Cost.** The second floor had paid for audio in the first seconds of a split. Audio over the measured time, before and after, in runs that end soon after the split:

| Seed | 3100357 | 3100325 | 3100267 | 3100343 | 3100353 | 3100395 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 65% | 76% | 74% | 34% | 37% | 32% |
| After | 61% | 72% | 79% | 30% | 34% | 29% |
