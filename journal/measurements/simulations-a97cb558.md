# New seeds on a97cb558

Later commits up to 888a5099 change only a report's warnings and the dating of a WHIP slide.

| Run | Result |
| --- | --- |
| `cold-burst-browsers`, `server-stalls`, `region-restart-browsers`, `deep-cascade` and `region-outage` at full size, seeds 8401 to 8403 | No violation in 15 runs |
| `bench campaign`, 2,000 seeds from 9800000 | 11 failed; [n-campaign13](../bugs/n-campaign13-delivery-seeds.md) lists them |
| `bench workloads --max-attendees 2000`, the 233 workloads from seed 3100000 that also ran on 11178573 | 89 passed (90 before); 54 `audio_stall` (55), 18 `cross_region_peer` (20), 4 `egress_cap` (7) |

## What the fixes cost against 1203d532

`bench simulate scenarios/server-stalls.yaml --scale 0.05 --seed 8401`, with 203 attendees, ran three times on each commit, alternately, on an idle machine of 32 cores.
The scenario has no fallback region and no narrow backbone, so it does not show the costs of those fixes, which their files give.

| Commit | Egress | Audio | Main video | Picture | Processor time, s |
| --- | --- | --- | --- | --- | --- |
| 1203d532 | 7.98% | 97.43% | 91.73% | 92.23% | 100, 76, 74 |
| 888a5099 | 7.87% | 97.44% | 90.16% | 90.89% | 82, 69, 84 |
