# The baseline: one request per chunk

The tag `baseline` (7d8a397) is the first whole system. Its mesh is a plain pull mesh: an attendee
requests every chunk separately from a neighbor whose map lists it.

Both runs are at `--scale 0.01` (400 attendees) with the scenario's seed, on real sockets, once each.
They used `bench worker` and `bench merge` on four 8-vCPU AMD EPYC virtual machines: one for the 18
servers and three for attendees and speakers.

| Figure | `all-hands` | `home-day` |
| --- | --- | --- |
| Valid (emulator lag at p99) | yes (3 ms) | yes (2 ms) |
| Violations | 0 | 0 |
| `egress_share` | 24.9% | 59.9% |
| `audio_on_time` | 99.993% | 99.942% |
| `main_on_time` | 11.9% | 4.1% |
| `thumbnail_on_time` | 65.7% | 23.1% |
| `picture_on_time` | 99.0% | 59.5% |
| `saved_share` | 100% | 100% |
| `audio_arrival_p99_ms` | 354 | 421 |
| `server_cpu_seconds`, all 18 servers over 183 s | 399 | 404 |
| Largest server's peak memory | 96 MiB | 96 MiB |

Egress above 25% is no violation here: the meeting has fewer than 1,000 attendees, and each region stays
within the cap's floor.

`bench simulate` of the same commit and scale has no violation and saves every chunk. `all-hands` has 27.3%
egress, 99.989% audio, 10.3% main and 99.1% picture; `home-day` has 69.4%, 99.962%, 2.8% and 60.7%.

Audio arrives, and main video does not: nearly everyone falls back to the thumbnail.

`bench run` of `all-hands` on one 32-vCPU machine that was busy with other work was invalid, with a lag
of 87 ms at p99. It had no violation, 89% of its audio and 2.9% of its main video on time.

## Against pull-ahead

`all-hands` at `--scale 0.01` with a 30 s warmup and 80 s measured, on three new seeds. For each seed,
the baseline and build 0608bb0 ran one after the other on the same four machines; the order was reversed
for seed 101.

| Seed | Build | Lag p99 | Egress | Audio | Main | Thumbnails | Audio arrival p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | baseline | 4 ms | 32.8% | 99.993% | 8.2% | 50.8% | 380 ms |
| 100 | pull-ahead | 2 ms | 11.6% | 100% | 96.9% | 99.8% | 291 ms |
| 101 | baseline | 3 ms | 29.4% | 99.992% | 7.3% | 60.6% | 374 ms |
| 101 | pull-ahead | 2 ms | 10.6% | 100% | 95.5% | 98.4% | 295 ms |
| 102 | baseline | 16 ms, invalid | 30.2% | 98.72% | 11.1% | 51.9% | 507 ms |
| 102 | pull-ahead | 174 ms, invalid | 30.3% | 95.75% | 10.7% | 44.8% | 575 ms |

No run had a violation. Both runs of seed 102 were late and say nothing about the designs; the servers'
machine of that group was among the busiest, at 83% CPU.
