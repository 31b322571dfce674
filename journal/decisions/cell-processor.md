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
