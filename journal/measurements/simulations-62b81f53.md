# Random workloads on 62b81f53, against 1b181d26

All figures are simulated, on default settings. Each pair is release 1b181d26 and then 62b81f53, both with the corrected model of dcSCTP. A bad second has under 90% of the due audio on time.
`bench simulate-set` drew three sets of 64 workloads of 150 to 600 attendees, which nothing was tuned on. Seeds of this range draw no stalls, policers or large offices.

| `--first-workload` | Bad seconds | Seconds under 90% main video | Audio, % | Main, % | Good sessions, % | Egress, % | With `audio_stall` | With `cross_region_peer` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9700001 | 762 → 535 | 1,218 → 1,185 | 82.8 → 87.5 | 32.8 → 34.4 | 14 → 14 | 11.0 → 11.2 | 27 → 13 | 6 → 3 |
| 9710001 | 578 → 464 | 1,146 → 1,046 | 88.5 → 91.2 | 34.2 → 37.2 | 15 → 17 | 11.7 → 11.9 | 18 → 11 | 10 → 5 |
| 9720001 | 552 → 402 | 1,066 → 1,018 | 87.4 → 89.6 | 30.2 → 34.4 | 15 → 15 | 11.9 → 11.9 | 14 → 9 | 6 → 1 |
| All 192 | 1,892 → 1,401 | 3,430 → 3,249 | | | | | 59 → 33 | 22 → 9 |

The bad seconds are **74% of the release's, against a target of 25%,** and 17% of the workloads stall, against 8%. [The earlier sets](simulations-ecc548ef.md) had 83% and 25%.
Neither version exceeds the cap. 9710145 violates `rescue_priority` 23 times, which the release does not; that is not traced.

- **New or much longer stalls:** 9710082 (12 violations, none before), 9710232 (8, none before) and 9720084 (29, and 5 before).
- **The same number in both versions:** 9700002, 9700044, 9710099, 9710184, 9710234, 9710284, 9720035, 9720041, 9720175, 9720237 and 9720259.
- **`cross_region_peer`:** 9700087, 9700132, 9700216, 9710007, 9710082, 9710099, 9710121, 9710318 and 9720088. The last two are new.

The changes for small audiences were narrowed after this commit, since they had also acted in healthy meetings. These sets were not run again.

## On 939440db

The same comparison after those changes and the smaller reserve after a pause, on three further sets. Their range also draws stalls, policers and offices.

| `--first-workload` | Bad seconds | Seconds under 90% main video | Audio, % | Main, % | Good sessions, % | Egress, % | With `audio_stall` | With `cross_region_peer` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12800001 | 508 → 344 | 1,067 → 1,008 | 88.3 → 91.4 | 42.3 → 43.7 | 19 → 18 | 11.8 → 11.6 | 14 → 9 | 3 → 0 |
| 12810001 | 600 → 445 | 1,022 → 1,042 | 86.6 → 90.0 | 35.9 → 36.4 | 11 → 11 | 11.4 → 11.1 | 20 → 10 | 8 → 2 |
| 12820001 | 630 → 457 | 1,234 → 1,158 | 85.2 → 88.5 | 43.3 → 46.4 | 11 → 11 | 11.1 → 11.2 | 18 → 9 | 2 → 1 |
| All 192 | 1,738 → 1,246 | 3,323 → 3,208 | | | | | 52 → 28 | 13 → 3 |

That is **72% of the release's bad seconds,** and 15% stall. Neither version exceeds the cap, and only the release violates `rescue_priority`, in 12820202.
Five stalls are new, and not traced: 12800033 (24 violations), 12800195 (18), 12800118 (6), 12820202 (2) and 12800262 (1).

## The main job, before this round of changes

`all-browsers` with 4,000 pages and the seeds 88411 to 88413, on 92bd1b33, had 7.11%, 7.06% and 6.91% of egress, against the release's 7.00%, 6.92% and 6.73%. Audio was 99.999% and main video 99.93% to 99.98%.
The rise came from the server's copies into offices, which 0fa9830e limits to those that stall or are large.
