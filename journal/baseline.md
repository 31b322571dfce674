# The baseline: one request per chunk

The tag `baseline` (7d8a397) is the first whole system. Its mesh has the brief's form: an attendee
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

Audio arrives, and main video does not: nearly everyone falls back to the thumbnail.

`bench run` of `all-hands` on one 32-vCPU machine that was busy with other work was invalid, with a lag
of 87 ms at p99. It had no violation, 89% of its audio and 2.9% of its main video on time.
