# n-weak1: random workloads exceed the egress cap

**Found by** `bench workloads --max-attendees 2000`: 12 of 326 seeds from 3100000, and 17 of 320 from 2000000. A trace of each half second compared the bytes on the wire with what each account had debited.

| Kind | Seeds of the 29 | State |
| --- | --- | --- |
| A window in a region that is split between its servers and its fallback region | 19 | Fixed at the start of the split |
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

Six of the 19 were traced, and the others assigned by their events. After the fix, 18 were run and have no such window; 2000013 has its own test. Seed 2000272 exceeds the whole meeting's cap, before and after. Of 24 runs of seven of those workloads on other seeds,
one exceeded a window, by the next kind. Two stalls grew: 3100137 from 3 to 10 s beyond the first 10, and 3100046 from 12 to 14.

Campaign seed 9500502 fails with the division and passes without it, though it then needs over 10 s to return to full quality. Its cells have at most 3 attendees, and it lacks video while they return from the
fallback region. The split began 9 s before the measured time, and both versions send about the same from then on. It was not traced further.

**Not kept.** During a split each side also cedes what the other really uses, so together they often mint only 50% to 90%. Ceding only the share gave about 1 point more audio on 8 workloads, and kept the cap in them.
But a home region that does not hear its guests mints everything, and only that rule then holds the guests back.

## Handshakes without a session

**Cause.** Only a session debits a handshake, so that clients without a token take nothing from the media. An attendee whose downlink passes almost nothing gets its answer five times, and never a session.
In workload 3100353 on seed 2, the fallback region sent 500 kB/s that way and debited 50.

**Attempt.** Debiting each handshake when it is granted passes the test below. It also lets anybody without a token take 20% of the floor, or more of a larger budget, from the attendees' video, so it was not kept.
The server cannot tell such an attendee from a flood. Not tried: charging those bytes to the room for handshakes alone. That slows bursts, in which pages abandon dials, and [M5](m5-audio-stall-in-bursts.md) has a margin of 1 to 2 s.

**Test.** `TestHandshakesThatAttendeesCannotReceiveKeepTheCap` is marked.

## The whole meeting

**Cause.** After an outage, a region spends its floor for 10 to 20 s while little is delivered. In seed 3100114 that is 1.5 MB/s for 1,012 handshakes and the first seeds. The limit then allows 23%, so the 2 points of margin repay
an excess of 6 MB only after 300 MB more of delivery, about half a minute. These meetings end sooner. In 3100225, whose 1,917 uplinks have 1 Mbit/s, seeds and control alone take 22%.

**Attempt.** The limit repaid the excess within 10 s, down to half of the region's credit. The rescues that it refused had earned more than they cost:

| Seed | Egress and audio as it is | With repayment |
| --- | --- | --- |
| 3100086 | 29.3%, 41% | 27.6%, 40% |
| 3100114 | 27.4%, 62% | 27.2%, 62% |
| 3100225 | 32.7%, 44% | 57.3%, 27% |

**Test.** `TestShortLargeMeetingWithAnOutageKeepsTheCap` is marked.
