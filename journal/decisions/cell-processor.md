# A cell stays within its processor

A region of pages collapsed on real machines, where the simulator had no loss ([the runs](../measurements/pages-on-machines.md)).

## Causes

The first guesses were the lag of the link emulator, TCP's overhead accounting and the clocks. With the servers' emulation under 1% late, the region still collapsed at
1,700 pages. A log of each cell per second showed that one stopped reading its reports at about 25 MB/s, nearly all of it for the 5% of pages without UDP. Its seeds were then late
too, the delivery and with it the budget fell to the floor, and the region needed 30 s to grow again.

| Cause | Change |
| --- | --- |
| The cell's goroutine made every TCP write. | It makes the first 32 of a flush, and other goroutines the rest. A poll reads 256 connections instead of 64. |
| Only the cap limited a cell's egress. | The driver measures the cell's busy time. `egress.processorLimit` refuses single members' video beyond what the processor sustains. |
| Credit paid for 1,500 admissions a second, with their signals and packet trains. | Admissions and measurements are also limited by the idle share of the processor. |
| A burst of pages stayed in one cell until it had ended. | A busy cell with credit counts them, so the group splits. |
| After a pause, the ingest machine's tick could precede its packets. It was cut off for 10 ms, and 1,000 members left. | The pause does not count as isolation. |
| The requests of a pause take longer than 30 ms to read, and the answers to all clients took the seeds' floor. The plan was given up within 1 s. | Reading extends the time in which requests are obsolete, and the plan is kept until its credit is due. |

## The simulator

`Options.ServerPacketCost` charges processor time per packet, and `Options.Preemptions` takes the processor away at random. Preemption alone starts no lasting collapse. With 1,441 pages:

| Mean run and wait | Audio at the end | Main at the end |
| --- | --- | --- |
| All nodes 40 and 10 ms | 99.0% | 99.9% |
| Pages 40 and 30 ms | 84% | 78% |
| Servers 30 and 60 ms | 85% to 100% | Under 11% |

## Each change

Simulated, one run each. The first two rows have 400 pages, 15% of them without UDP, and 150 µs per sent packet. The others have the 4,000 pages of `server-stalls`,
joining within 13 s, with 6 µs per sent and 10 µs per received packet (seed 7101).

| Build | Result |
| --- | --- |
| No limit | The pages with UDP have 51% of their main video, and the others 92% of their audio. |
| The limit of egress | 99.96% and 99.99%. Those without UDP have 28% of their picture. |
| The limit of egress, in the burst | Audio 41% to 82% from second 14 to 24, and no video. |
| And of admissions | Audio 99.5% from second 19; main 61% at second 24. |
| And the split | Audio 99.6% from second 15; main 99.9% from second 21. After a pause of all servers for 1.5 s, audio is 99.5% in the third second. |

The two changes of the last cause were not measured alone, and have no test of their own. The parallel writes were measured only together with the polling of WebSockets and the limit of egress.

## Cost

A cell whose processor is busy with 300 handshakes a second admits only about 100 pages a second. On sockets, the last pages of `peak-faults-browsers` had audio 13 s after the last join.

## What failed

- The limit first lowered the tracker's whole allowance, in proportion to the mean egress. A cell that was busy with joins then planned 3 MB/s, and 45 pages waited for audio.
- A simulated cell that read its whole queue before each batch collapsed with and without the limit. The driver bounds a poll, and now the model does.
- `minProcessorRate` was 4 MB/s in all runs above. That nearly saturates a cell at 150 µs per packet, and after unrelated changes the 400 pages had 96.6% of their main video and 93% of the
  proxies' audio. A target of 75% was worse. With 2 MB/s, four further seeds have all audio and at least 99.7% of the mesh's main video.

## Measurements of uplinks

A page's packet trains are up to about 200 packets, or 2 ms in the model, but were charged like half an admission. In a burst they took most of the admissions' share,
and the checker counted `rescue_priority` in those seconds. A cell now starts only the measurements that its idle time can read, and half of them while many members wait.

4,000 pages join within 10 s, with the packet costs above. Servers run for 40 ms and wait 10 ms, and pages 40 and 3 ms. Seed 7101, one simulated run each:

| Version | `rescue_priority` | Audio in seconds 10 and 12 | Main in second 21 |
| --- | --- | --- | --- |
| Before | 221 | 42%, 61% | 97% |
| Always half of the idle time | 0 | 59%, 88% | 84% |
| **Half only while many wait,** with [the limit of handshakes](split-after-a-burst.md#handshakes-at-the-rate-of-the-cell) | 0 | 59%, 88% | 74% |

Main video thus comes later in such a burst. The cell still reads its input in order, so any other backlog of 100 ms can delay a request for audio.

## A pause of all servers

The seeds of three cells cost about twice the floor, which then runs out before the first credit. We tried the order of cells of
[a restart](restart-of-many-cells.md) after a pause too, and rejected it. `server-stalls` with a warmup of 26 s, the packet costs above and seed 7101:

| Version | Audio in seconds 21 to 24 | Main in seconds 23 to 25 |
| --- | --- | --- |
| **All cells resume their video** | 45%, 96%, 99.97%, 100% | 92%, 99.95%, 99.95% |
| Only those that the floor pays for | 54%, 78%, 99.5%, 98.7% | 1%, 32%, 28% |
