# Each interface at 10 and at 100,000 people

All runs had two vCPUs of a shared Intel Xeon, at a load average of 20 to 170. Processor time varied by 20% between equal runs, and wall time by more.
"Before" is the commit "Time the console, reports and sign-in at 10 and at 100,000".

## Processor time, beside its limit

The limits count only what no design with these formats avoids: an Ed25519 signature (27 µs here), a verification (56 µs), or one pass over the bytes
at an assumed 1 GB/s. They omit system calls. Times are sums over all servers, after the changes.

| Interface | 10 | 100,000 | Limit | Ratio | Source |
| --- | --- | --- | --- | --- | --- |
| `token --csv` | 0.03 s | 3.9 to 4.8 s | 2.7 s: a signature each | 1.6 | The command, twice; 2.2 to 2.8 s of wall time |
| Sign-in, without TLS | 3 ms | 32 s | 2.7 s: a signature each | 12 | Both extrapolated from the handler's 0.32 ms in a profile of `BenchmarkSignIn` |
| Search for a person | 0.03 ms | 0.1 s, or 0.3 s if all match | 4 ms: 4 MB of names | 25 to 75 | `BenchmarkSearch`; at most 10 ms on each of 30 servers |
| Live state, one count of people | 1 µs | 7 ms | 0.7 ms: 700 kB | 10 | `BenchmarkHour/count`; a second needs four |
| Report of an hour | 3 ms | 1.4 s | 38 ms: 30 parts of 1.3 MB | 36 | `BenchmarkHour`: 30 × 33 ms of JSON decoding and 0.36 s of sums, without encoding |
| `attendees.csv`, beyond its report | 0.02 ms | 0.11 s | 15 ms: about 15 MB | 7 | `BenchmarkHour/csv` |
| A page of questions | 7 µs | 8 to 10 ms | 1.6 ms: 16 bytes each | 6 | `BenchmarkSearchQuestions` |
| A search of questions | 3 µs | 43 ms | 11 ms: 11 MB of text | 4 | |
| A question each | not above idle | 24 to 32 s | 5.6 s: a verification each | 5 | `BenchmarkEventText`, 3 servers, less the 0.22 cores that captions and media take |
| A vote each, for a question or in a poll | not above idle | 15 to 20 s | 5.6 s | 3 | |
| The same, each with an RSA handshake | 24 ms | 240 s | 5.6 s | 43 | Both extrapolated from 6,000 in `BenchmarkVotes/handshakes` |

With 10 people a question or vote is confirmed in 9 to 12 ms at the median and within 26 ms.

The ratios of the search for a person and of the report are the worst that our code causes, but one producer waits a second at most, and rarely.
I worked on what the whole audience sees: the delay of captions.

## Each change

`BenchmarkBurst` saturates one server without sockets, with 2,000 requests in flight and one search a second. Rows 2 to 5 each add one change.
A push takes 1 ms and a real fsync. Rows 2 to 4 are one run each, row 5 is four, and the others are two.

| Build | 100,000 questions | A caption's confirmation meanwhile, median | Maximum | Maximum during 100,000 votes | Processor time of the run |
| --- | --- | --- | --- | --- | --- |
| Before | 12.6 to 15.8 s | 229 to 286 ms | 266 to 434 ms | 71 to 121 ms | 30 to 36 s |
| Wake only the requests whose record is saved | 13.0 s | 253 ms | 301 ms | 49 ms | 29 s |
| A second mutex for the audience | 12.8 s | 254 ms | 306 ms | 46 ms | 26 s |
| Search in a copy | 12.9 s | 253 ms | 296 ms | 39 ms | 28 s |
| **A backlog's pushes do not wait for the disk** | 6.2 to 10.1 s | 17 to 36 ms | 41 to 194 ms | 39 to 65 ms | 24 to 33 s |
| The last row without the second mutex, as shipped | 7.0 to 7.4 s | 17 to 18 ms | 52 to 53 ms | 36 to 55 ms | 28 s |

- **Replication was the root cause.** A caption follows its server's questions and votes in one sequence. Each 32 KiB before it waited for a write of the receiver,
  which starts at most every 10 ms. `Push.HasMore` now skips that wait for all but the last push. Confirmation still reads only `PushReply.Durable`.
- **The search** held the captions' mutex for 35 to 76 ms at 100,000 questions, and now for the 0.6 ms of a copy. It takes 8 to 43 ms outside. After any removal, a like pass
  ran every second, and was 13% of the servers' profile. It now runs on a copy, and only after a change. Published and sent questions are still checked before each publication.
- **Waking only saved requests** removes work that grew with the square of the backlog. Its gain here is within the noise.
- **CSV files** searched each whole cell for a formula's first character: 155 ms before and 111 ms after, twice each.

## Real processes

`BenchmarkEventText` with 3 servers and 100,000 people, three alternating pairs. The first "after" still had the second mutex. No run skipped audio or lost a caption.
The servers and the load generator share the two vCPUs, so 10,000 votes a second overload them.

| | Before | After |
| --- | --- | --- |
| Caption at p99 during questions, ms | 1,901, 231, 149 | 163, 177, 161 |
| During their votes | 527, 542, 594 | 340, 340, 229 |
| During the poll | 860, 508, 375 | 236, 150, 164 |
| Poll, processor time, s | 21.2, 21.6, 20.3 | 19.4, 18.6, 23.2 |
| Poll, confirmation at p99, s | 7.4, 7.1, 6.5 | 7.2, 5.3, 9.7 |

**A vote costs no less than before, and is confirmed no sooner.** In a profile, the token's signature takes 35%, system calls 13%, and the board and log 9%.
At 40,000 people, which these vCPUs can carry, the build before confirmed votes in 0.24 to 0.27 s at p99.

## What failed

- **The earlier figure of 2.4 s for captions partly measured the benchmark.** Its captioner shared the voters' bounded connection pool and their process.
  The unchanged server had 1.3 to 5.8 s with the captioner in that process (at a higher load), and 0.4 to 0.9 s with a process of its own, which the benchmark now uses.
- **I blamed the board's mutex,** and queued the audience before a second one. Two pairs showed no difference, so it was removed.
  Only a benchmark without sockets separated the causes: with real processes, the noise of shared cores hid each change.
- **The first copy for the search** computed the status of each decided question under the mutex: 22 ms with 10,000 of them. The board now keeps each row current.
- Folding the query once in the search for a person gained nothing measurable, and was dropped.
- A cache of verified tokens was not built. It would remove a third from this benchmark, where each person returns to one server on an open connection, but 2% from a vote with a handshake.

## What stands in the way

- An idle connection closes after a minute, so a page's vote normally needs a handshake. At 2.4 ms, the 5,625 people of the largest server take 1.4 cores for 10 s.
  Resumed and ECDSA handshakes were not measured. The remedy is [votes in the attendee's session](../decisions/event-text.md).
- An erasure that changes a record rebuilds the board under the mutex. With 100,000 questions that is 0.9 s without new captions, once.
- The size with 30 servers does not fit two vCPUs, and was not repeated. On release 4, with about 9 cores, 100,000 questions took 58 s and 475 core-seconds, and a poll 34 s and 312.
  18% and 10% of the audio was skipped, and captions took 28 and 23 s at p99, with the flawed captioner. With 10,000 people a poll took 87 core-seconds and skipped nothing.
