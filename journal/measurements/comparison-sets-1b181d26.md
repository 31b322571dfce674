# The comparison sets on 1b181d26

Simulated with the relay of 1b181d26, and the testbed of the commit "Simulate a fixed set of runs, and compare two versions by it". One run each, on the sets' own seeds.
[The decision](../decisions/comparison-sets.md) explains the columns. In the last two rows, shares are means over runs and egress is pooled.

```sh
meshrelay bench simulate-set scenarios/sets/quick.yaml --out quick
meshrelay bench simulate-set scenarios/sets/full.yaml --out full
```

## Quick: 12 core-minutes

| Run | Audio under 90%, s | Main under 90%, s | Audio, % | Main, % | Good sessions, % | Egress, % | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cold-burst | 2 | 6 | 98.60 | 91.5 | 59 | 8.5 | none |
| failover | 2 | 5 | 92.47 | 83.3 | 21 | 7.1 | none |
| go-live | 0 | 0 | 99.92 | 100.0 | 97 | 7.7 | none |
| office | 0 | 13 | 99.83 | 87.6 | 11 | 3.7 | none |
| pause | 10 | 23 | 79.55 | 33.3 | 1 | 7.6 | rescue_priority |
| restart | 9 | 11 | 64.31 | 55.5 | 1 | 6.5 | none |
| steady | 0 | 0 | 100.00 | 100.0 | 100 | 6.9 | none |
| 7 scenarios | 23 | 58 | 90.67 | 78.7 | 41 | 6.9 | rescue_priority in 1 |
| 15 workloads | 100 | 257 | 88.05 | 34.9 | 6 | 12.5 | audio_stall in 1 |

## Full: 110 core-minutes

| Run | Audio under 90%, s | Main under 90%, s | Audio, % | Main, % | Good sessions, % | Egress, % | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all-browsers | 0 | 0 | 100.00 | 100.0 | 100 | 6.9 | none |
| cold-burst | 0 | 0 | 100.00 | 99.6 | 98 | 6.7 | none |
| cold-burst-browsers | 2 | 8 | 98.49 | 86.8 | 36 | 8.3 | none |
| congestion-cascade-browsers | 0 | 0 | 100.00 | 99.3 | 12 | 7.9 | none |
| deep-cascade | 0 | 40 | 99.48 | 14.7 | 1 | 13.6 | none |
| downlink-outage | 1 | 11 | 99.08 | 51.8 | 2 | 7.8 | none |
| downlink-outage-browsers | 2 | 11 | 96.30 | 47.3 | 2 | 7.4 | none |
| firewalled-offices | 0 | 0 | 100.00 | 100.0 | 78 | 2.0 | none |
| full-office-relay | 11 | 13 | 80.57 | 64.8 | 1 | 2.2 | audio_stall |
| go-live-rush | 0 | 0 | 99.95 | 100.0 | 98 | 7.0 | none |
| locked-offices | 0 | 0 | 100.00 | 100.0 | 75 | 1.1 | none |
| low-turnout | 0 | 0 | 100.00 | 100.0 | 100 | 6.8 | none |
| mass-reload | 0 | 4 | 99.33 | 91.7 | 23 | 8.2 | none |
| not-a-lan | 0 | 0 | 100.00 | 95.0 | 100 | 0.9 | none |
| not-a-lan-browsers | 0 | 1 | 100.00 | 92.3 | 74 | 3.2 | none |
| office-wifi | 2 | 40 | 98.08 | 21.1 | 10 | 5.1 | none |
| one-megabit | 0 | 0 | 100.00 | 0.0 | 97 | 11.5 | none |
| one-megabit-browsers | 0 | 0 | 100.00 | 0.0 | 79 | 13.5 | none |
| pause-during-move | 13 | 19 | 84.16 | 48.1 | 1 | 5.6 | audio_stall, rescue_priority |
| peak-faults-browsers | 0 | 2 | 100.00 | 98.0 | 3 | 7.4 | none |
| policed-udp | 0 | 27 | 99.62 | 70.5 | 64 | 9.0 | none |
| region-flaps | 5 | 8 | 95.11 | 90.5 | 9 | 12.3 | none |
| region-outage | 3 | 3 | 98.46 | 97.8 | 22 | 7.7 | none |
| region-restart | 8 | 9 | 73.69 | 73.8 | 1 | 5.6 | none |
| region-restart-browsers | 9 | 13 | 75.88 | 66.7 | 1 | 6.0 | none |
| rolling-restart-browsers | 0 | 5 | 100.00 | 96.1 | 1 | 6.7 | none |
| server-stalls | 2 | 8 | 95.86 | 88.4 | 1 | 6.4 | none |
| stalls-cluster | 1 | 4 | 97.57 | 92.9 | 48 | 10.0 | none |
| stalls-go-live | 19 | 15 | 72.62 | 0.3 | 0 | 17.0 | audio_stall |
| stalls-laptops | 0 | 0 | 99.57 | 98.7 | 90 | 7.5 | none |
| starved-udp | 30 | 30 | 81.99 | 79.8 | 66 | 7.0 | audio_stall |
| thin-opening | 0 | 33 | 100.00 | 35.4 | 99 | 11.9 | none |
| town-hall | 0 | 0 | 99.99 | 100.0 | 99 | 6.8 | none |
| uplink-outage | 7 | 22 | 78.57 | 0.9 | 1 | 18.5 | none |
| wifi-everywhere | 0 | 0 | 100.00 | 99.9 | 98 | 8.7 | none |
| 35 scenarios | 115 | 326 | 94.98 | 71.5 | 45 | 7.3 | audio_stall in 4, rescue_priority in 1 |
| 100 workloads | 838 | 1671 | 86.43 | 34.8 | 12 | 12.4 | audio_stall in 21, cross_region_peer in 5 |

The reduced runs hide some failures of the full-size ones: `town-hall` with 1,575 pages loses no audio at Go live, and `region-flaps` has no stall on this seed.
Their short warmups are join bursts, which lowers the share of good sessions. The placement of attendees on simulated machines has changed slightly since, which affects only `stalls-cluster`.

Each workload's seconds under 90% audio, by seed less 7,800,000. S marks `audio_stall`, and R `cross_region_peer`:

2: 3, 4: 10, 6: 7, 9: 4, 12: 11, 14: 0, 17: 7, 18: 27S, 24: 5, 31: 17S, 34: 2, 37: 9, 43: 2, 46: 5, 47: 1, 48: 20S, 49: 6, 53: 6, 58: 1, 65: 14, 72: 1, 75: 4, 76: 21S, 78: 19S, 79: 5, 81: 11R, 86: 5, 88: 37S, 111: 0R, 112: 0, 128: 16S, 138: 0, 142: 36S, 144: 4, 158: 4, 161: 15S, 162: 14S, 166: 29S, 169: 7, 171: 11S, 187: 35SR, 192: 7, 194: 8, 196: 3, 201: 2, 202: 0, 203: 8, 204: 5, 207: 0, 215: 3, 216: 5, 222: 20S, 225: 0, 226: 8, 233: 3, 235: 2, 236: 9, 237: 2, 243: 0, 244: 7, 247: 11R, 252: 5, 254: 5, 264: 0, 266: 3, 269: 0, 278: 23S, 282: 40SR, 285: 34S, 287: 9, 288: 4, 293: 9, 302: 12, 303: 9, 308: 36S, 309: 1, 311: 11S, 312: 16S, 314: 0, 315: 0, 325: 9, 328: 1, 333: 4, 346: 18, 361: 9, 362: 0, 365: 6, 371: 0, 374: 4, 377: 0, 378: 0, 379: 1, 381: 0, 382: 13S, 386: 3, 387: 0, 388: 0, 402: 4, 413: 9, 414: 6.
