# Simulated results of 1203d532

```sh
meshrelay bench simulate scenarios/SCENARIO.yaml --seed 9401 --out out FLAGS
```

Each row is one simulated run of release 4 on default settings, with a seed that was not used for tuning. Rows with flags are smaller than their scenario, and some
failures need thousands of attendees. Below scale 1, the report's targets can allow more. Shares on time cover the whole measured time and are rounded down. [testbed.md](../../docs/testing/testbed.md) defines the figures.

These scenarios do not show the [audio stall on real machines](pages-on-machines.md), which needs many seeds.
The journal has [full-size runs of earlier commits](earlier-simulations.md), with plots of the three failures.

| Scenario | Flags | Attendees | Egress, % | Audio, % | Main, % | Picture, % | Violations and missed targets |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `all-browsers-relays` | `--region oceania --scale 0.2` | 401 | 6.9 | 99.99 | 99.97 | 99.97 | mesh_egress_share 0.01083 |
| `all-browsers` | `--region oceania` | 2,001 | 7.1 | 99.98 | 99.96 | 99.96 | egress_share 0.071471, audio_on_time 0.99982, mesh_egress_share 0.011989 |
| `all-hands` | `--region oceania --scale 0.2` | 401 | 6.5 | 99.99 | 99.99 | 99.99 | egress_share 0.065263, mesh_egress_share 0.0069604 |
| `cold-burst-browsers` | `--scale 0.2` | 2,602 | 7.4 | 98.8 | 95.36 | 98.33 |  |
| `cold-burst` | `--scale 0.2` | 2,602 | 6.7 | 99.99 | 99.97 | 99.98 |  |
| `congestion-cascade-browsers` | `--region oceania --scale 0.2` | 401 | 9.0 | 99.99 | 99.13 | 99.31 | egress_share 0.089788, main_on_time 0.9914, recovery_s 15 (degrade at 80 s) |
| `congestion-cascade` | `--region oceania --scale 0.2` | 401 | 5.6 | 99.99 | 99.92 | 99.93 |  |
| `deep-cascade` |  | 1,501 | 12.6 | 99.73 | 34.81 | 93.99 | audio_on_time 0.99732, picture_on_time 0.93998 |
| `downlink-outage-browsers` | `--scale 0.2` | 810 | 7.5 | 95.28 | 60.4 | 68.01 | main_on_time 0.96667 (india from 20 s), thumbnail_on_time 0.96818 (india from 20 s) |
| `downlink-outage` | `--scale 0.2` | 810 | 7.7 | 99.49 | 59.43 | 80.16 | main_on_time 0.91031 (india from 20 s), thumbnail_on_time 0.98333 (total from 20 s) |
| `few-agents` | `--region oceania --scale 0.2` | 401 | 18.8 | 99.99 | 69.8 | 99.99 |  |
| `firewalled-offices-browsers` | `--region oceania --scale 0.2` | 401 | 2.7 | 99.99 | 99.99 | 99.99 |  |
| `firewalled-offices` | `--region oceania --scale 0.2` | 401 | 2.6 | 99.99 | 99.99 | 99.99 |  |
| `full-hour` | `--scale 0.1 --duration 10m` | 100 | 6.8 | 99.99 | 99.99 | 99.99 |  |
| `go-live-rush` | `--scale 0.2` | 1,010 | 6.9 | 99.99 | 99.99 | 99.99 |  |
| `home-day-browsers` | `--region oceania --scale 0.2` | 401 | 4.0 | 99.99 | 99.9 | 99.91 | egress_share 0.039617 |
| `home-day` | `--region oceania --scale 0.2` | 401 | 2.5 | 99.99 | 99.98 | 99.98 | egress_share 0.025262 |
| `locked-offices` |  | 2,401 | 1.3 | 99.99 | 98.17 | 98.4 | main_on_time 0.96356 (class campus) |
| `low-turnout` |  | 1,790 | 6.4 | 99.99 | 99.99 | 99.99 |  |
| `mass-reload` |  | 2,050 | 7.6 | 99.99 | 99.65 | 99.74 | egress_share 0.075688, main_on_time 0.99659, recovery_s 4 (kill_server at 10 s) |
| `not-a-lan-browsers` |  | 1,201 | 2.8 | 99.99 | 93.62 | 99.79 | main_on_time 0.94414 (class shop) |
| `not-a-lan` |  | 1,201 | 0.8 | 100 | 94.99 | 99.99 |  |
| `one-megabit-browsers` |  | 1,000 | 12.9 | 99.99 | 0 | 98.94 |  |
| `one-megabit` |  | 1,000 | 10.8 | 99.99 | 0 | 99.76 |  |
| `peak-faults-browsers` | `--scale 0.2` | 1,210 | 6.8 | 99.96 | 98.99 | 98.99 | audio_on_time 0.99968, main_on_time 0.98987 (region india), thumbnail_on_time 0.99551 |
| `region-outage` | `--scale 0.2` | 1,010 | 7.0 | 98.77 | 97.32 | 97.35 |  |
| `region-restart-browsers` | `--scale 0.2` | 1,410 | 6.1 | 72.29 | 66.86 | 66.93 |  |
| `region-restart` | `--scale 0.2` | 1,410 | 5.8 | 75.92 | 72.69 | 72.73 |  |
| `rescue-storm-browsers` | `--region oceania --scale 0.2` | 401 | 6.7 | 99.99 | 99.75 | 99.78 | egress_share 0.067496, main_on_time 0.99758, recovery_s 15 (leave at 35 s), merge_p99_ms 2203 |
| `rescue-storm` | `--region oceania --scale 0.2` | 401 | 3.4 | 99.99 | 99.97 | 99.97 |  |
| `rolling-restart-browsers` | `--scale 0.05` | 505 | 6.9 | 99.99 | 98.18 | 98.55 | main_on_time 0.98164 (region europe), thumbnail_on_time 0.99199, recovery_s 6 (kill_server at 5 s) |
| `rolling-restart` | `--scale 0.05` | 505 | 6.7 | 99.99 | 99.46 | 99.7 | recovery_s 6 (kill_server at 5 s) |
| `server-faults-browsers` | `--scale 0.02` | 802 | 7.7 | 99.99 | 99.46 | 99.5 | main_on_time 0.98649 (region north-america), recovery_s 5 (kill_server at 10 s) |
| `server-faults` | `--scale 0.02` | 802 | 7.2 | 99.99 | 99.87 | 99.91 | recovery_s 5 (pause_server at 35 s) |
| `server-stalls` |  | 4,050 | 6.7 | 97.17 | 93.54 | 93.56 |  |
| `stale-maps-browsers` | `--region oceania --scale 0.2` | 401 | 6.8 | 99.97 | 99.89 | 99.89 |  |
| `stale-maps` | `--region oceania --scale 0.2` | 401 | 6.2 | 99.99 | 99.98 | 99.98 |  |
| `starved-region` | `--region india --scale 0.07` | 490 | 18.9 | 99.99 | 0 | 99.2 | thumbnail_on_time 0.79409 (region india) |
| `thin-opening` | `--scale 0.2` | 1,210 | 9.8 | 99.99 | 56.98 | 99.96 |  |
| `town-hall` | `--region oceania --scale 0.2` | 601 | 6.7 | 99.99 | 99.87 | 99.87 |  |
| `unreliable-peers` | `--region oceania --scale 0.2` | 401 | 8.0 | 99.99 | 99.94 | 99.94 |  |
| `uplink-outage` | `--scale 0.2` | 1,210 | 17.0 | 81.62 | 0.66 | 71.98 |  |
| `wifi-everywhere` | `--region oceania --scale 0.2` | 401 | 8.7 | 99.99 | 99.9 | 99.91 |  |
