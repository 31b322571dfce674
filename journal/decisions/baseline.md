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

The product no longer has this scheduler. As the setting `mesh.scheduler=per-chunk` it had branches in 19 files that no test or scenario ran.
7d8a397 keeps it as the only scheduler, and 1b181d26 as the setting. Removing it changed no simulated figure.

## Against pull-ahead

On `all-hands`, pull-ahead spends a quarter of the baseline's egress and has over 99.9% of main video on
time instead of under 3%. On `home-day`, changing only the scheduler opens as large a gap.

Except in the last subsection, pull-ahead is commit 5b8cf6c, and the runs took turns on an idle machine with
32 AMD EPYC vCPUs. Each has about 600 attendees. Every run is listed; none had a violation, and all saved
every chunk.

```sh
meshrelay bench run scenarios/all-hands.yaml --scale 0.015 --warmup 24s --duration 30s --seed 201 --out out
```

The machine is virtual, and its host was shared. Around the runs of seeds 201, 202, 301 and 302, its vCPUs
waited for the host for a total of 13 to 457 s per one or two runs. All four invalid runs are among those.
With seed 203 the wait was 93 s for the baseline and 3 s for pull-ahead, and with seed 303 about 1 s. The
baseline waited longer in all three pairs, so small differences in audio say nothing about the designs.

### The baseline and pull-ahead on `all-hands`

Server CPU is the sum over all 18 servers and the whole run. "Simulated" is `bench simulate` with the same
arguments.

| Seed | Build | Lag p99 | Egress | Audio | Main | Picture | Audio arrival p99 | Server CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 201 | baseline | 30 ms, invalid | 53.20% | 97.857% | 2.02% | 71.28% | 409 ms | 168 s |
| 201 | pull-ahead | 5 ms | 7.31% | 99.717% | 99.94% | 99.94% | 309 ms | 119 s |
| 201 | pull-ahead, simulated | | 7.24% | 100.000% | 99.99% | 99.99% | 293 ms | |
| 202 | baseline | 7 ms | 31.83% | 99.446% | 0.76% | 90.81% | 392 ms | 160 s |
| 202 | pull-ahead | 2 ms | 7.61% | 99.997% | 99.98% | 99.98% | 286 ms | 104 s |
| 202 | pull-ahead, simulated | | 7.55% | 100.000% | 99.99% | 99.99% | 272 ms | |
| 203 | baseline | 5 ms | 29.34% | 99.972% | 2.97% | 97.25% | 371 ms | 145 s |
| 203 | pull-ahead | 2 ms | 7.66% | 99.998% | 99.97% | 99.97% | 295 ms | 101 s |
| 203 | pull-ahead, simulated | | 7.81% | 100.000% | 99.98% | 99.98% | 273 ms | |

In the two valid pairs, the servers use 35% and 30% less CPU. The builds differ by more than the mesh, and
the next table shows no such saving from the scheduler.

### One setting at a time on `home-day`

The variants are `--set mesh.second_audio=standby` and `--set mesh.scheduler=per-chunk`. Upload is
`upload_per_delivered`.

| Seed | Setting | Lag p99 | Egress | Audio | Main | Picture | Audio arrival p99 | Upload | Server CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 301 | default | 58 ms, invalid | 7.20% | 99.511% | 85.83% | 97.96% | 335 ms | 1.196 | 108 s |
| 301 | default, simulated | | 4.68% | 100.000% | 99.98% | 99.98% | 277 ms | 1.128 | |
| 301 | `standby` | 302 ms, invalid | 12.99% | 99.994% | 64.08% | 99.63% | 279 ms | 1.156 | 109 s |
| 301 | `per-chunk` | 3 ms | 54.62% | 99.976% | 0.96% | 51.55% | 435 ms | 2.325 | 96 s |
| 302 | default | 13 ms, invalid | 6.67% | 99.957% | 99.88% | 99.89% | 320 ms | 1.112 | 113 s |
| 302 | default, simulated | | 5.32% | 99.998% | 99.93% | 99.95% | 310 ms | 1.124 | |
| 302 | `standby` | 3 ms | 6.70% | 99.965% | 99.90% | 99.92% | 339 ms | 1.106 | 103 s |
| 302 | `per-chunk` | 3 ms | 83.09% | 99.944% | 1.69% | 20.95% | 450 ms | 3.022 | 102 s |
| 303 | default | 2 ms | 6.15% | 99.995% | 99.63% | 99.97% | 285 ms | 1.106 | 97 s |
| 303 | default, simulated | | 5.57% | 100.000% | 99.78% | 99.98% | 266 ms | 1.119 | |
| 303 | `standby` | 2 ms | 6.43% | 99.997% | 98.74% | 99.97% | 284 ms | 1.103 | 95 s |
| 303 | `per-chunk` | 2 ms | 45.43% | 99.985% | 1.27% | 57.57% | 427 ms | 2.248 | 93 s |

Only seed 303 has a valid run of the default.

- **The scheduler:** with that seed, pull-ahead lowers egress from 45.4% to 6.1%, raises main video from 1.3%
  to 99.6%, and halves the upload. Even the invalid runs of the default are far ahead of `per-chunk`.
- **The second audio supplier for relays** shows no gain in audio here: 99.995% with it and 99.997% without.
  One pair of 30 s without fault events cannot resolve that, nor the 0.9 points of main video.

### Sockets and simulator

Each figure is the socket run's minus the simulation's, with default settings. Shares are in percentage points.

| Scenario | Seed | Egress | Audio | Main | Picture | Audio arrival p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `all-hands` | 201 | +0.07 | -0.283 | -0.05 | -0.05 | +16 ms |
| `all-hands` | 202 | +0.07 | -0.003 | 0.00 | 0.00 | +14 ms |
| `all-hands` | 203 | -0.15 | -0.002 | -0.01 | -0.01 | +22 ms |
| `home-day` | 301, invalid | +2.52 | -0.488 | -14.14 | -2.02 | +58 ms |
| `home-day` | 302, invalid | +1.35 | -0.042 | -0.05 | -0.06 | +10 ms |
| `home-day` | 303 | +0.58 | -0.005 | -0.15 | -0.02 | +19 ms |

In the four valid runs, the two agree within 0.6 points of egress and 0.15 points of main video. The simulator
is slightly optimistic: it has more on time in every pair, and its audio arrives 14 to 22 ms earlier at p99.
Its processing takes no time. Seed 201 is valid and still lost 0.28% of its audio; the vCPUs waited 183 s
around that run, which is the likely cause but was not traced.

### An earlier build on four machines

`all-hands` at `--scale 0.01` with a 30 s warmup and 80 s measured. For each seed, the baseline and build
0608bb0 ran one after the other on four 8-vCPU machines; the order was reversed for seed 101.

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
