# M3 (n-stalls1): a pause of all servers costs a region with many seeds far more than the pause

**Open. Found by** a tester (a model) of the live mesh.

**Symptom.** 700 pages in small groups. After a pause of all servers for 1.5 s, audio is under 90% for up to 9 s, and main video is absent for over 10 s. The simulator shows it with
and without paced handshakes, depending on the seed: seed 44 recovers its audio in 4 s and seed 1 in 8 s.

**Cause.** The delivery from before the pause is too old to pay for anything, so only the floor is left. Six cells keep plans of 17 MB/s. They spend the window's 6 MB in the first second,
and then lack the budget for audio too. The credit of that second is too small to carry the plans, and they become unfunded.

**Attempt, not kept.** Three changes together, simulated behind a reverse proxy on seed 1:
- A suspended seed's video counts as broken until the next key frame.
- While a cell awaits credit, video leaves 0.7 s of the server's planned audio.
- After a pause, only as many cells send video as the floor pays for, as after a restart.

| Second after the start of the pause | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Audio before, in percent | 0 | 72 | 77 | 96 | 84 | 81 | 86 | 94 | 95 |
| With the changes | 0 | 76 | 98 | 95 | 84 | 74 | 83 | 93 | 94 |

Main video stayed absent in both, and the longest gap grew from 6.1 to 7.5 s. One cell's seeds alone cost more than the floor, so yielding by cells is too coarse. The loss of audio from second 4 on
was not traced; it probably starts when the cells become unfunded. Not tried: choosing the seeds with the largest subtrees within each cell, and a key frame on request for them.

**Test.** `TestRegionWithManySeedsRecoversFromAPauseOfAllServers`, marked as expected to fail, in both setups.
