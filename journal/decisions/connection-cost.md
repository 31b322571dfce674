# What a connection costs a server

## Problem

A server carried 2,090 pages for each core, and 3,080 in a large region. The target is 6,000 and the roofline 21,000. After each pause its cells were 85% to 97% busy:
25% in writes, 20% in reads and 12% in `accountStreams`.

The profile is flat, and its cause is the same everywhere: each connection is touched at most every 20 ms, so every object on its path misses the cache and the TLB. On a virtual machine such a miss took about 0.3 µs.
A write of 5 kB took about 20 µs in the kernel and 15 µs before it.

## Each change

One server with 4,300 pages and TLS ran on one machine of 8 vCPUs, [in nine runs](../measurements/climb-on-machines.md#one-server-with-4300-pages). Its speed changed by 40% between them.
So each figure is the profile's time divided by that of `tcp_sendmsg`, which no change touches. A single server feeds a tenth of the bytes itself, twice the usual share.

| Build | Runs | All | `accountStreams` | Writes outside the kernel | Feed | Garbage collector |
| --- | --- | --- | --- | --- | --- | --- |
| e7dc94a6 | 2 | 4.97, 4.97 | 0.40, 0.38 | 0.90, 0.90 | 0.80, 0.79 | 0.11, 0.12 |
| Changes 1 to 4 | 1 | 4.67 | 0.31 | 0.85 | 0.76 | 0.02 |
| And 5 and 6 | 2 | 4.34, 4.53 | 0.27, 0.28 | 0.75, 0.80 | 0.64, 0.68 | 0.03, 0.04 |
| And sampled reports | 1 | 4.39 | 0.26 | 0.74 | 0.69 | 0.03 |

**Together they gain 11%:** 6% from the first four, and 5% from huge pages. The runs after changes 1 and 3 were disturbed by steal time, so the first four are not separated, except by the columns.

1. **TCP's own bytes are read by activity:** after 1 kB, or a second after any transfer, and in every tick while data is unsent or retransmitted. Before, a report and its answer caused up to three system calls.
   The price is that a quiet connection's acknowledgments are debited up to a second later, and those of its last second not at all. The simulator does not model that.
2. **A queue is written without its lock,** and comes from a pool. The cell no longer waits for a writer that is descheduled.
3. **The descriptor is a field of the connection,** instead of three objects away in an `os.File`.
4. **Writes are delegated by load.** A cell under 55% busy makes up to 128 itself, which wakes no thread. A saturated one makes none. In a storm 94% of the writes then ran outside the cell.
5. **Only a full packet makes a connection wake its cell.** Before, any 1,000 bytes in one poll did, which after a pause is the backlog of most connections. It has no effect in steady state, and was not measured alone.
6. **Huge pages** for the first 512 MiB of heap. They cost 38 MB more memory at this size, and gained nothing with 280 pages.

## What is left

Of 996 ms a second, in the quietest run (4,170 pages for each core):

| TCP writes in the kernel | Their TLS and driver | Feed | `accountStreams` | Answers to STUN | Packets | Tick | TCP reads | Ingest, disk, waking |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 244 | 174 | 168 | 60 | 53 | 44 | 43 | 38 | 172 |

**The target is not met.** 59% is the feed of pages without UDP, and a third of the kernel's part is loopback's receiving side. A region of 13,000, whose pages have two connections each, reached 3,800 for each core in steady state.
Three servers with 1,333 pages each reached 1,560 to 2,520 in `server-stalls`, on busy hosts.

## Two later changes

- **`accountStreams` skips quiet connections.** It was 11% of the profile. The change was not measured alone.
- **One write for two batches,** for server-fed pages that relay nothing. With 700 simulated pages and seeds 11 and 12, writes fell by 25%, from 68,877 to 51,301 and from 73,072 to 54,933.
  Main video behind proxies was 99.98% and 100%, against 99.99% and 100%. The median arrival is 12 ms later, and the 99th percentile is unchanged. The CPU gain is estimated at 7%, and was not measured alone.

A region of 13,000 then reached 4,380 pages for each core on machines, with other changes in the same build. The target is still not met.

## Rejected

- **One encryption over TLS.** The session's own is 6% of that run. But the pages that servers feed are those behind proxies, which often end TLS, and neither end can tell. Those proxies would read the meeting.
- **Planning off the cell's goroutine.** A tick took 5 ms with 2,400 members, most of it accounting.
- **Downloads in units of 128 kB,** with one deadline and one yield for each instead of eight. `BenchmarkServerVisits` gave 8.7, 11.3 and 12.1 ms for a first visit, against 10.4, 8.8 and 11.1 in turn.
  A first comparison seemed to show a loss, but its builds differed by other commits too.

Visits thus stay at about 100 first and 250 cached ones a second for each core, against targets of 200 and 500. The TLS handshake alone takes 2.2 ms here, 1.6 of them for RSA, so 500 needs an ECDSA certificate or resumption.
The download's 5 ms are mostly `net/http`'s hand-over of each 16 kB frame between three goroutines.

The number of groups [still doubles](cell-assignment.md#groups-that-grow-one-at-a-time).
