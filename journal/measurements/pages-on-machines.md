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

## Runs

**No run is valid, and none meets its targets.** Each had 6 machines for the servers. Seed 9101, except for builds B and C with 7101.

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

Steal time appeared on other machines under full load. Are the runs of the release's code valid on the 23 machines that then had the least?
