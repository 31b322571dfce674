# Who watched a replay

**Problem.** The report ended with the live meeting, although a third of the staff may see only the replay.

| Question | Chosen | Rejected, without a trial |
| --- | --- | --- |
| What counts | The parts of the replay that the page has played, as spans of positions | Bytes sent include what was only buffered. The time between access checks includes a paused page. |
| Merging | The union of the spans. Each request has all of them, so it can be repeated, and the next server gets what a killed one lost. | Increments are lost or counted twice at a failover. |
| Transport | The access check that a page makes every 10 s becomes a `POST`. A pause or a hidden page sends one more. | A separate request would double the signature checks, which are 3 cores at 100,000 viewers. A query parameter would defeat the cache of preflight requests. |
| Storage | A Part of the meeting's report for each run of a server | A new kind of file would need its own repair, refill, backup, deletion and erasure. |

A page can lie, but only about itself, and within the replay's length. A second that somebody watches twice counts once. A person has at most 100 spans on one server.

**Measurements.** `BenchmarkReplay`, one run, with 100,000 viewers of three spans each on one server with `GOMAXPROCS=1`, on a busy machine. It took 3,834 checks with spans per CPU second, including the saves every 5 s, against 4,211 without.
The report of all 100,000 took 0.47 CPU seconds. Each save rewrites the whole Part, as for attendees. A killed server loses only the last 5 s of a viewer who has left.
