# M3 (n-stalls1): a pause of all servers costs a region with many seeds far more than the pause

**Found by** a tester (a model) of the live mesh.

**Symptom.** 700 pages in small groups. After a pause of all servers for 1.5 s, audio is under 90% for up to 9 s, and main video is absent for over 10 s. The simulator shows it with
and without paced handshakes, depending on the seed: seed 44 recovers its audio in 4 s and seed 1 in 8 s.

**Cause.** The delivery from before the pause is too old to pay for anything, so only the floor is left: about 4 MB at once, and 1 MB/s. Credit counts once 47 MB have been
played in a window. Four states were wrong:
1. All seeds were fed, at 7 MB/s, until the budget was empty. Their audio then failed too.
2. Only the pause counted as a gap. After the budget had dropped a chunk, the frames that depended on it were still sent, and took the first credit. A suspended seed missed its key frame.
3. The dropped chunks made the cells unfunded. They tore down trees that were intact, and left 40 members without audio.
4. A member whose supplier had moved was demoted for 4 s or more, since the reports and the allowance were outdated.

**Fix.** A cell whose region had credit rations its video after a freeze or a takeover, until it is funded again (`server/cell/ration.go`).
- The copies are ranked by the members that play them, across the cells of the server. The remote seeds of main video count as one group, since a member needs all five stripes.
- As many are selected as the headroom and the income pay for, beside the audio. On the floor, a copy leaves more to those that earn more.
- Each missed chunk starts a gap, for each class of stripes. Nothing undecodable is sent to the seed, or rescued below it. Chunks for a suspended seed wait in its backlog.
- The cell asks for key frames when it can pay for more copies. It keeps its plan and the members' levels meanwhile.

Simulated, the case's scenario with a warmup of 24 or 28 s. The figures are seconds from the start of the pause, and each is one run.

| Version | Seeds | Audio under 90% | Main under 50% | Longest gap |
| --- | --- | --- | --- | --- |
| Before | 1 to 4 | 3 to 6 | 10 to 13, the end of the run | 2.0 to 9.9 s |
| Selection by headroom alone, spent within 1.2 s | 1 to 4 | 2 | 4 to 13 | 1.5 to 8.6 s |
| With the income, within 0.6 s, and no unfunded cell from dropped video | 1 to 4 | 2 | 3 to 5 | 1.5 to 3.6 s |
| Chunks wait by rank, and key frame requests have their own limiter | 1, 2, 3, 5, 6 | 2 | 3 or 4 | 1.6 to 2.4 s |
| No demotion | 2, 3, 5, 6 | 2 | 3 or 4 | 1.7 to 2.3 s |

The test's scenario then still had main under 50% for 6 and 5 s on seeds 2 and 3. Its first key frame went to all copies alike, and earned less than the floor. Leaving more to the copies
that earn more gave 4 and 5 s, and counting only the audio that is sent 3 s. On the new seeds 7 and 8 it was 5 and 3 s. On seed 7, main video was 89% from 3.5 s after the pause, just under the limit of the test.

**What failed.**
- Rationing in every region. 120 attendees live on their floor, and `TestRollingPauseKeepsTheAudio` lost the audio of those on TCP.
- Giving single members' audio and handshakes the seeds' reserve. Audio gained 3 points for a second, and main video came up to 3 s later.
- Withholding the second manifests, and refusing the rescues of leaves. Neither changed anything.
- Spending the headroom within 1 s. One seed gained a second, and another lost one.

**An earlier attempt, not kept.** Three changes together, simulated behind a reverse proxy on seed 1:
- A suspended seed's video counts as broken until the next key frame.
- While a cell awaits credit, video leaves 0.7 s of the server's planned audio.
- After a pause, only as many cells send video as the floor pays for, as after a restart.

| Second after the start of the pause | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Audio before, in percent | 0 | 72 | 77 | 96 | 84 | 81 | 86 | 94 | 95 |
| With the changes | 0 | 76 | 98 | 95 | 84 | 74 | 83 | 93 | 94 |

Main video stayed absent in both, and the longest gap grew from 6.1 to 7.5 s. One cell's seeds alone cost more than the floor, so yielding by cells is too coarse. The loss of audio from second 4 on
was not traced; it probably starts when the cells become unfunded.

**Test.** `TestRegionWithManySeedsRecoversFromAPauseOfAllServers`, in both setups, and `TestOnlyChannelsWithFramesAfterAGapNeedAKeyFrame`.

**Cost.** Egress fell from between 12% and 15% of delivery to about 11% in these runs. While a cell rations, each server may ask each speaker for a key frame once a second, and all regions
receive those. Attendees whom only servers reach lose their audio for about a second more than the pause, and regain video last. A member whose stripe finds no supplier meanwhile is not demoted to thumbnails.

**What remains.** Main video needs two or three rounds of 1.5 s from a key frame to its credit, so it reaches 90% from 2 to 5 s after the pause. An encoder that ignores requests adds up to its key frame
interval to each round. That was not measured.

**On real sockets,** with 700 pages on 21 cores and three new seeds, audio was under 90% for 2 s in each run, and main video under 50% for 3, 4 and 6 s. One run before the fix also met the limits (3 s and 3 s).
A tester (a model) measured that attendees on TCP regain a picture about 2 s later than before.

## Reopened

The fix was checked with 700 pages, where a run before the fix also passed. With 4,000 pages on machines, 1b181d26 collapsed again in about half of its runs.
[The model of virtual machines](../decisions/models-of-stalls.md) reproduces that, so n-stalls1 is open again.
