# The mesh on the allocator, against 1b181d26

All figures are simulated, on default settings. Each pair is release 1b181d26 under the same testbed, and then the new relay. A bad second has under 90% of the due audio on time.

## New workloads

`bench simulate-set` drew three sets of 64 workloads of 150 to 700 attendees, which nothing was tuned on. The new relay is 4a998099, which still had a change for offices that was then reverted.

| `--first-workload` | Bad seconds | Seconds under 90% main video | Audio, % | Main, % | Egress, % | With `audio_stall` | With `cross_region_peer` | With `egress_cap` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9620001 | 788 → 639 | 1,364 → 1,196 | 81.2 → 84.4 | 25.0 → 31.1 | 14.6 → 15.1 | 21 → 18 | 10 → 4 | 0 → **2** |
| 9630001 | 624 → 544 | 1,065 → 967 | 85.1 → 87.4 | 32.9 → 36.5 | 11.4 → 11.9 | 17 → 10 | 8 → 3 | 0 → 0 |
| 9640001 | 845 → 700 | 982 → 978 | 79.1 → 81.8 | 33.0 → 33.7 | 13.3 → 14.2 | 26 → 20 | 5 → 3 | 0 → **1** |
| All 192 | 2,257 → 1,883 | 3,411 → 3,141 | | | | 64 → 48 | 23 → 10 | 0 → **3** |

The bad seconds are **83% of the release's, against a target of 25%,** and a quarter of the workloads stall, against 8%. The cap was exceeded in 9620124, 9620165 and 9640124.

Many stalls have exactly the same length in both versions, often over 30 s: 9620084, 9620086, 9620095, 9620195, 9630066, 9630095, 9630267, 9640011, 9640024, 9640025, 9640206, 9640226, 9640243 and 9640244.
These 14 hold 473 of the 1,883 bad seconds. In 9 of them, server-fed attendees are the largest cause of egress, which suggests U7 and U8: more who cannot share than the floor carries.
Examine next whether their need fits the floor, or the credit that video could earn.

## Scenarios

These are the scenarios of `scenarios/sets/full.yaml` on ecc548ef, except `pause-during-move`. Each is one run at reduced scale, on the scenario's own seed, which may have been used in tuning.

| Scenario | Bad seconds | Seconds under 90% main video | Audio, % | Main, % | Good sessions, % | Egress, % | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all-browsers | 0 → 0 | 0 → 0 | 100.00 → 100.00 | 100.0 → 100.0 | 100 → 100 | 6.9 → 7.2 | none → none |
| cold-burst | 0 → 0 | 0 → 2 | 100.00 → 100.00 | 99.6 → 99.4 | 98 → 98 | 6.7 → 6.9 | none → none |
| cold-burst-browsers | 2 → 2 | 8 → 8 | 98.49 → 98.64 | 86.8 → 91.0 | 36 → 41 | 8.3 → 8.6 | none → none |
| congestion-cascade-browsers | 0 → 0 | 0 → 0 | 100.00 → 99.99 | 99.3 → 99.6 | 12 → 13 | 7.9 → 8.1 | none → none |
| deep-cascade | 0 → 0 | 40 → 40 | 99.48 → 99.94 | 14.7 → 11.8 | 1 → 1 | 13.6 → 13.0 | none → none |
| downlink-outage | 1 → 1 | 11 → 11 | 99.08 → 98.76 | 51.8 → 55.7 | 2 → 2 | 7.8 → 8.0 | none → none |
| downlink-outage-browsers | 2 → 3 | 11 → 10 | 96.30 → 92.34 | 47.3 → 55.0 | 2 → 2 | 7.4 → 7.6 | none → none |
| firewalled-offices | 0 → 0 | 0 → 0 | 100.00 → 100.00 | 100.0 → 100.0 | 78 → 87 | 2.0 → 2.0 | none → none |
| full-office-relay | 11 → 0 | 13 → 0 | 80.57 → 100.00 | 64.8 → 98.2 | 1 → 93 | 2.2 → 10.3 | audio_stall → none |
| go-live-rush | 0 → 0 | 0 → 0 | 99.95 → 100.00 | 100.0 → 100.0 | 98 → 100 | 7.0 → 7.2 | none → none |
| locked-offices | 0 → 0 | 0 → 0 | 100.00 → 100.00 | 100.0 → 100.0 | 75 → 76 | 1.1 → 1.8 | none → none |
| low-turnout | 0 → 0 | 0 → 0 | 100.00 → 100.00 | 100.0 → 100.0 | 100 → 100 | 6.8 → 7.1 | none → none |
| mass-reload | 0 → 0 | 4 → 3 | 99.33 → 99.96 | 91.7 → 94.0 | 23 → 24 | 8.2 → 8.1 | none → none |
| not-a-lan | 0 → 0 | 0 → 0 | 100.00 → 100.00 | 95.0 → 94.9 | 100 → 100 | 0.9 → 0.9 | none → none |
| not-a-lan-browsers | 0 → 0 | 1 → 0 | 100.00 → 99.98 | 92.3 → 91.6 | 74 → 59 | 3.2 → 3.0 | none → none |
| office-wifi | 2 → 0 | 40 → 2 | 98.08 → 99.99 | 21.1 → 97.9 | 10 → 46 | 5.1 → 3.3 | none → none |
| one-megabit | 0 → 0 | 0 → 0 | 100.00 → 100.00 | 0.0 → 0.0 | 97 → 94 | 11.5 → 11.8 | none → none |
| one-megabit-browsers | 0 → 0 | 0 → 0 | 100.00 → 100.00 | 0.0 → 0.0 | 79 → 55 | 13.5 → 13.7 | none → none |
| peak-faults-browsers | 0 → 0 | 2 → 1 | 100.00 → 100.00 | 98.0 → 99.1 | 3 → 70 | 7.4 → 7.4 | none → none |
| policed-udp | 0 → 0 | 27 → 0 | 99.62 → 99.94 | 70.5 → 97.9 | 64 → 79 | 9.0 → 8.8 | none → none |
| region-flaps | 5 → 4 | 8 → 6 | 95.11 → 96.90 | 90.5 → 94.6 | 9 → 10 | 12.3 → 12.5 | none → none |
| region-outage | 3 → 3 | 3 → 3 | 98.46 → 98.52 | 97.8 → 97.9 | 22 → 22 | 7.7 → 7.9 | none → none |
| region-restart | 8 → 8 | 9 → 9 | 73.69 → 73.77 | 73.8 → 73.8 | 1 → 1 | 5.6 → 5.6 | none → none |
| region-restart-browsers | 9 → 9 | 13 → 9 | 75.88 → 75.92 | 66.7 → 71.9 | 1 → 1 | 6.0 → 5.1 | none → none |
| rolling-restart-browsers | 0 → 0 | 5 → 1 | 100.00 → 100.00 | 96.1 → 98.5 | 1 → 13 | 6.7 → 6.6 | none → none |
| server-stalls | 2 → 2 | 8 → 9 | 95.86 → 95.55 | 88.4 → 82.8 | 1 → 1 | 6.4 → 6.2 | none → none |
| stalls-cluster | 1 → 1 | 4 → 2 | 97.57 → 97.71 | 92.9 → 96.3 | 48 → 61 | 10.0 → 9.1 | none → none |
| stalls-go-live | 19 → 19 | 15 → 16 | 72.62 → 86.84 | 0.3 → 16.3 | 0 → 0 | 17.0 → 19.5 | audio_stall → audio_stall |
| stalls-laptops | 0 → 0 | 0 → 0 | 99.57 → 99.57 | 98.7 → 99.2 | 90 → 89 | 7.5 → 8.1 | none → none |
| starved-udp | 30 → 2 | 30 → 30 | 81.99 → 98.75 | 79.8 → 83.6 | 66 → 80 | 7.0 → 13.3 | audio_stall → none |
| thin-opening | 0 → 0 | 33 → 35 | 100.00 → 100.00 | 35.4 → 31.9 | 99 → 98 | 11.9 → 12.1 | none → none |
| town-hall | 0 → 0 | 0 → 0 | 99.99 → 99.97 | 100.0 → 100.0 | 99 → 98 | 6.8 → 7.0 | none → none |
| uplink-outage | 7 → 9 | 22 → 22 | 78.57 → 73.68 | 0.9 → 0.9 | 1 → 1 | 18.5 → 22.2 | none → none |
| wifi-everywhere | 0 → 0 | 0 → 0 | 100.00 → 100.00 | 99.9 → 100.0 | 98 → 100 | 8.7 → 8.8 | none → none |
| 34 scenarios | 102 → 63 | 307 → 219 | 95.30 → 96.67 | 72.2 → 77.5 | 47 → 53 | 7.5 → 7.5 | audio_stall in 3 → audio_stall in 1 |

**Worse, and not traced:** the audio of `uplink-outage` and `downlink-outage-browsers`, the main video of `server-stalls` at a quarter of its size, and the good sessions of `one-megabit-browsers` and `not-a-lan-browsers`.
Steady egress is about a quarter of a point higher. One seed cannot separate these from noise.
