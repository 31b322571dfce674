# Captions, questions and polls

An all-hands needs text in both directions for 100,000 people: under the cap, in step with the audio, and without losing or doubling a vote.
Only the chosen options were built, so the numbers of the others are arithmetic.

## To attendees

| Option | Verdict |
| --- | --- |
| An event stream for each page | 100,000 more connections, and 3.2 Gbit/s at 32 kbit/s each. Kept only for pages that play by WHEP. |
| A stream kind with its own stripe | Needs trees, repair and rescue of its own. |
| **Chunks inside the manifests** | Signed, repaired, metered and sent at every level already. The mesh changed by three lines. Everybody receives all languages. |

A late joiner could ask a server for the state, but 750 joins a second already strain the budget. A carousel costs the same at any join rate.
Versions are ordered by the manifest's time. A counter for each server would not compare after a failover.

## To servers

| Option | Verdict |
| --- | --- |
| The control log | It is rewritten for each entry, and its size is bounded. |
| Votes stay in their region, and regions exchange sums | A link without a region, a second device or a fallback region counts one person twice. |
| **Every server holds every record** | A vote is about 50 bytes on disk, so a poll of 100,000 is 5 MB for each server. Any region can be the second disk. |
| Votes in the attendee's session | Saves the TLS handshake, which is nine tenths of the cost. But it runs on the cell's goroutine, and WHEP pages have no session. It is the next step if processors limit. |

A plain hash of the subject would let anybody with the roster read each vote. Servers share no secret, so each poll has its own key, which the end of the meeting destroys.

## Measurements

`BenchmarkVotes`, on 32 shared cores at a load of 55 to 110. No run skipped an audio frame of the ten attendees.

| Run | All counted after | Confirmation at p99 | Servers' time for each vote |
| --- | --- | --- | --- |
| 100,000 in 10 s, retrying on the same server (2 runs) | 12.7 to 12.9 s | 4.6 to 4.7 s | 0.45 ms |
| The same, retrying on the next server as a page does (3 runs) | 10.3 to 10.8 s | 0.6 to 1.8 s | 0.36 ms |
| 6,000 on one server, each with an RSA handshake (4 runs) | 10.0 s | 39 to 64 ms | 3.9 ms |

The first row looked like overload. In fact all 43,155 refusals came from one server, for lack of egress budget.

In Chromium, 60 captions appeared 467 to 539 ms after their start time, in 20 runs with three kinds of page.
`BenchmarkTextDelivery` with 5,000 attendees (seed 41, one run) delivered 100.0% of the captions, in 86 ms at p50 and 148 ms at p99, with 100.0% audio and 6.6% egress.
It was not run without text, so the cost of text alone is arithmetic: at most 32 of 3,150 kbit/s.

## What was wrong at first

- Votes, decisions and captions were ordered by the server's time. A request that waited in a paused server could then override a later one, and publish a dismissed question. They now carry the sender's revision.
- The export's API served the log with its vote keys, so a producer could have tested each person's vote.
- An agent evicted the least recently changed item, so after 256 captions a reloaded page lacked the languages.
- The first simulated benchmark never went live. It showed that idle manifests, four a second, carry only 1.8 kB/s: 82% of 16 captions a second arrived. Captions need speech, so that stays.

## Many servers

Votes need no sums by region: with 100,000 questions and 200,000 votes a server had 275 to 375 MiB. What grew was the number of signed pushes, up to 100 a second
for each pair of servers, or 87,000 a second among 30. Questions and votes now go to one peer in each 10 ms, which is 3,000 a second. A fixed second server was
rejected, because it needs a failure detector. The rotation's cost is that a confirmation can wait for a sibling's slot, up to 290 ms among 30 servers.
Its gain on real processes was not measured.

The figures of release 4, [since replaced](../measurements/interfaces.md), omitted three runs that failed because the client was unlike a page. In two it did not repeat a request after a closed connection.
In the third it tried two of three servers, and the listeners, without video, earned too little budget: 42 of 100,000 questions timed out.
Only the rows of 3 servers and 100,000 people had video.
