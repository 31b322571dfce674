# New seeds on 11178573

| Run | Result |
| --- | --- |
| `cold-burst-browsers`, `server-stalls`, `region-restart-browsers`, `deep-cascade` and `region-outage` at full size, seeds 8301 to 8303 | No violation in 15 runs |
| `bench campaign`, 2,000 seeds from 9500000 | 15 failed; [n-campaign13](../bugs/n-campaign13-remaining-seeds.md) lists them |
| `bench workloads --max-attendees 2000`, 326 workloads from seed 3100000 | 124 passed. 89 had a violation: 75 `audio_stall`, 29 `cross_region_peer`, 12 `egress_cap`, 1 `backbone_duplicate`. The rest missed only their quality. |
| The same on 2b49a263, 320 workloads from seed 2000000 | 127 passed; 83 `audio_stall`, 25 `cross_region_peer`, 17 `egress_cap` |

## What the fixes cost against 1203d532

`bench simulate scenarios/server-stalls.yaml --scale 0.05 --seed 8401`, with 203 attendees, ran three times on each commit, alternately, on an idle machine of 32 cores. The figures repeat exactly.

| Commit | Egress | Audio | Main video | Picture | Processor time, s |
| --- | --- | --- | --- | --- | --- |
| 1203d532 | 7.98% | 97.43% | 91.73% | 92.23% | 73, 76, 89 |
| 11178573 | 7.87% | 97.44% | 90.16% | 90.89% | 75, 81, 87 |
