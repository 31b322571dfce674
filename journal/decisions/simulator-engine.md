# The simulator's engine

## Problem

A full-size `all-hands` sends an estimated 2.2 to 2.4 billion packets and must finish in 15 minutes on 32 cores: 12 µs
of one core per packet, for the relay, the links, the checker and all waiting. The result must not depend on
the number of cores.

## What bounds it

The first guess was the event queue and the barriers. It was wrong: memory latency is the bound. A loop over
1 GiB on the 32-core AMD EPYC virtual machine used here gave:

| Random read | 4 KiB pages | Huge pages |
| --- | --- | --- |
| Each depends on the last | 517 ns | 285 ns |
| Independent | 20 ns | 11 ns |

So 12 µs is only 25 to 40 dependent misses. The engine and link model alone (`BenchmarkBroadcast`, 1,000-byte
packets down random trees, 8 workers) cost 0.9 to 1.4 µs per packet with 2,000 hosts and 1.5 to 1.8 µs with
40,000, the benchmark's own forwarding included. The aim was 1 µs, and it is missed at full size. With the real
attendee a packet costs 9 to 12 µs, of which engine, links and counting are about 16%. The largest single item
is the store's ring of entries, at 7%.

Other jobs loaded the machine throughout, and the same binary varied by 40% from one minute to the next. The
comparisons below therefore ran at the same time, once each, on 2 cores each. Differences of 2% are within noise.

## Options

`all-hands --scale 0.1 --warmup 12s --duration 1s`, with shards of 156 attendees as at full size. Each row
changes one thing from the first row of its batch.

| Variant | µs per packet | Kept |
| --- | --- | --- |
| Batch 1: as shipped | 9.75 | |
| No huge pages | 12.39 | Huge pages are kept: 21% less time. |
| No batched reads of a millisecond's packets and hosts | 10.32 | They are kept: 6% less. |
| One lookahead for all shards of a region | 9.94 | Per-shard lookahead is kept: 2% less, and 5% on `home-day` (11.87 against 12.45). |
| Batch 2: as shipped | 10.51 | |
| Shards of 40 attendees | 10.48 | No. |
| Read the first line of every object of an attendee, found by reflection, before its events | 10.44 | No. |
| The same with the first 512 bytes | 10.94 | No. |

- Per-shard lookahead was expected to gain 15% to 30%, by handling several events of a host while its state is
  cached. It did not, and neither did smaller shards or prefetching the attendee. Our reading is that most
  misses are per packet (the session, its cipher, the ring entry) and not per visit of a host.
- Huge pages first made the benchmark slower. Reserving the heap as one 8 GiB allocation made the runtime clear
  it, with small pages, before `madvise` ran. Blocks of 32 MiB stay untouched.
- Keeping a shard on its last worker lowered the benchmark with 2,000 hosts from 1.34–1.45 to 1.19–1.21 µs, and
  changed nothing with 40,000. It is kept for the small runs.
- The calendar queue was chosen without building a heap to compare. It takes about 3% of a run, without the batched reads.

## Exactness

A test compares every host's history of arrival times between one shard per region and many shards, on 1 to 16
workers. The engine also counts packets that reach a shard after their time; the simulator's tests expect none.
Changing the split of `all-hands --scale 0.05` from 52 to 53 differently composed shards changed no total in the summary's first table.

## Not done

- A region's servers share one shard, since they are 0.5 ms apart and a server's machines share one link. Their
  cells did about 5% of the attendees' work in a region of 1,300, so one region alone cannot use more than about
  20 cores. The next step is a shard per server's cells, with the ingest machines running one epoch ahead.
- Packets in flight could share their payloads, which would save an estimated 0.3 µs.

## Long meetings

Twelve speakers on three disks each would record 68 GB in three hours, so `--segment-retention` checks old
segments early and frees them. A run of 40 attendees and 3 speakers at a third of the reference bit rate was
stopped after 2 h 9 min of its 3 hours, so it gave no quality figures. Its live heap rose from about 240 to about
310 MiB. The checker's log of every chunk must grow; no profile was taken to show that nothing else did.

That flag had to be known, excluded server faults and skipped the check of the export. The disks' large files are now extents of one sparse
real file, written with `pwrite` and read through a mapping, so they stay immutable byte slices for snapshots and power losses. A writable mapping
was rejected: its pages count as resident, and a full disk is a SIGBUS instead of an error. For 5 minutes of `all-hands --scale 0.001` the peak
anonymous memory fell from 5,452 to 1,079 MiB with an identical report, in 75 s instead of 78. The checker's log of every chunk still grows.
