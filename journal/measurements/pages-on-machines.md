# A region of pages on real machines

## Question

On 1afd69d, 6,000 emulated pages on sockets fell to no audio twice where the simulator predicted 99.97%. The simulator gives servers
no processor time, and its machines never stall. Does the redesigned start and recovery hold with real server processes, and how far is
the simulator off, in `peak-faults-browsers` and `server-stalls`?

One machine of 32 cores carries 1,200 attendees, and these collapses need 4,000. The smallest set that answers it has one machine for
each of the six servers and one for each 200 pages: 36 machines of 8 vCPUs.

The first runs were invalid. With the packets between workers bundled, are runs valid at 400 pages on a machine, and does the region still
collapse? That needs 6 machines for the servers, and 10 for the pages of `server-stalls` or 15 for those of `peak-faults-browsers`.

Those runs opened slowly, with an unfunded first cell. The simulator does not reproduce that state, with or without processor time and preemption.
What makes the cell unfunded, and is a run valid with 250 pages on a machine? That needs `server-stalls` on 6 and 16 machines, with a log of each tick.

In that run, 6 of 22 machines lost over one core to steal time. Are both scenarios valid, and do they meet their targets, on the 26 of 38 machines with the least steal time?

## First runs

**None of these is valid, and none meets its targets.** Each had 6 machines for the servers. Seed 9101, except for builds B and C with 7101.

| Build | Has |
| --- | --- |
| A | a07be05 |
| B | Bundles between workers, shared verification of signatures, and several loops for a server |
| C | Also polled WebSockets, parallel writes, and the first limit of egress by the processor |
| D | All changes of [cell-processor.md](../decisions/cell-processor.md), with a target of 85% of the processor and at least 4 MB/s |

| Scenario | Build | Machines | Lag p99, ms | Egress | Audio | Main | Violations | Per server core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `server-stalls` | A | Simulated | | 6.7% | 96.6% | 94.1% | None | |
| | A | 36 | 40 | 17.4% | 56.8% | 9.5% | `audio_stall` | 890 |
| | B | 16 | 52 | 12.7% | 70.3% | 26.0% | `audio_stall`, `egress_cap` | 780 |
| | C | 19 | 19 | 7.2% | 83.7% | 57.6% | `audio_stall` | 1,620 |
| | D | 22 | 48 | 7.9% | 94.7% | 83.0% | None | 1,080 |
| | D | 20 | 38 | 8.5% | 89.5% | 54.9% | None | 1,110 |
| `peak-faults-browsers` | A | Simulated | | 6.9% | 99.99% | 99.7% | None | |
| | A | 36 | 46 | 17.8% | 74.9% | 4.6% | `audio_stall` | 930 |
| | D | 32 | 31 | 7.5% | 99.1% | 96.7% | None | 1,820 |
| | D | 26 | 23 | 7.2% | 99.7% | 98.4% | None | 1,840 |

Builds B and later logged at debug level, and C and D profiled their servers. For C and D we left out the machines that were slowest in a short test. The second runs of D
also left out those that were worst in the first, and others then lost 35% to 45% of their processors' time instead. Machines with little steal time carried 400 pages on 3.5 cores with about 1% of
their stages late, against 2.8 cores for 126 before. In the first runs of D, the machine with the most steal time had over half of its stages late.

The collapse of A and B was a saturated cell. C had none until all servers paused, and then needed 19 s. D had 98% of the audio again 3 s and 8 s after that pause began.
In three of D's four runs the opening was slow, with under 80% of the audio for 17 s or more. In the two that we traced, the first cell became unfunded within 3 s; the cause is not known.
The second run of `server-stalls` also lost up to 28% of its audio in the 10 s before any fault, and one server's machine had much steal time.

## Runs on selected machines

**Two runs are valid, and both miss their targets. That of `server-stalls` breaks the audio promise.** So the 40,000 of `all-browsers` were not run.
These are all later runs, with seed 7101 for 142c7c7 and 7301 for 48f110d. The first logged each tick, and three of its servers had 4 vCPUs.

| Scenario | Commit | Machines | Lag p99, ms | Egress | Audio | Main | Violations | Per server core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `server-stalls` | 142c7c7 | All 22 | 12 | 6.97% | 95.87% | 90.5% | None | 1,700 |
| | 48f110d | 26 of 38 | 54 | 9.19% | 88.6% | 62.1% | `audio_stall` | 1,490 |
| | 48f110d | 20 of 38 | **5, valid** | 7.23% | 88.3% | 65.2% | 2 `audio_stall` | 1,810 |
| `peak-faults-browsers` | 48f110d | 26 of 38 | 24 | 7.39% | 99.65% | 97.3% | None | 2,090 |
| | 48f110d | 23 of 38 | **7, valid** | 7.03% | 99.89% | 99.2% | None | 2,170 |

The 26 had the least steal time in a probe of 20 s, which predicted little: seven of them then lost 1.8 to 3.7 cores. The last selection left out those seven, one that lost
1.2 cores in the next run, and the seven worst of the probe. In the invalid `server-stalls` of 48f110d, a worker was also 3.3 s late for the start.

- **The pause of all servers (n-stalls1).** In the valid run, audio was under 90% for 13 s, main video was absent for 15 s, and one page lost 15.1 s of audio. The invalid run
  of that seed has the same longest gap, which is about the timeout of a queued dial. The run of 142c7c7 had 99% of its audio 3 s after the pause began.
  Seed and commit both differ, and the later runs have no debug log, so the cause is not known. In the run that has one, a group was returning to its
  server when the pause began, and the seeds then exhausted the floor of two servers within 1.2 s.
  The simulator, with packet costs, does not reproduce it on seed 7301: audio is over 99.9% from second 23, on 142c7c7 and with the limits of handshakes and
  measurements added. The latter run has 3 `rescue_priority`, and the former none.
- **Server losses.** In the valid `peak-faults-browsers`, the worst second had 95.4% of its audio, and no page lost over 580 ms in one event. `recovery_s` was at least 15 and 13.
- **The opening is still slow.** Audio passed 90% after 8 s at 130 joins a second, and after 14 s at 300. The traced cell was not unfunded in any logged second of it.
  For 4 s a new server has 40% of its floor, but this one planned with 1.2 MB/s. Seeds for under 40 members and handshakes left almost nothing for admissions.
- **A merge without three workers' parts** counted millions of `wrong_chunk` and one `backbone_duplicate`. With all parts there were none.
