# M5: audio stall in bursts

**Found by** a tester (a model) of the live mesh, in one simulated run each.

**Symptom.** A cold start of a large region of pages, or a mass reload while its server is killed, can leave under 90% of the audio for 10 s or more.

**Cause.** For the reload, that of [M3](m3-pause-of-all-servers-with-many-seeds.md) and [M1](m1-failover-loses-its-credit.md): the backup spent its floor on video that nobody could decode.

**Narrowed by their fixes.** A like scenario has 1,000 pages, of which half have an uplink of 2 Mbit/s. A third reload within 3 s, and their server is killed meanwhile. Behind a reverse proxy, on seed 1:

| Version | `audio_stall` | Seconds of audio under 90% | Worst second | Seconds of main under 50% | Egress |
| --- | --- | --- | --- | --- | --- |
| Before | 4 | 13 | 21% | 15, to the end | 15.1% |
| After | 0 | 8 | 68% | 8 | 11.6% |

That run had two steps of M1 in a form that was not kept, and was not repeated.

## The cold burst

At full size, `cold-burst-browsers` had `audio_stall` on two of the seeds 8101 to 8103.

**Cause.** A cell accepts 2,500 sessions a second, so its 13,000 pages need 5 s once credit pays for them. Credit counts only from about 55 MB/s of delivery, or 300 pages with all video, and
the floor paid for about 200. A trace of the first window's 10 MB showed where the rest went:
1. Offices of 4 to 20 that had joined before the backlog showed kept a copy of all video each. Those were up to two thirds of the seeds' cost.
2. The first seed of a stripe was chosen from a few measured uplinks, and kept out a stronger one. Main stripes then ended at about 30 members.
3. Handshakes kept their share for failovers, although over 200 members already waited.
4. Refused video halved the allowance, and the seeds' reserve kept 0.6 MB unused.
5. Newcomers waited a second on average for a key frame.
6. The ledger lowers the highest 7% of the reports to the level of the rest. Waiting members report nothing, so while under 7% played, their credit was cut to a twentieth. This needs [unpaced handshakes](m4-unpaced-handshakes.md).

**Fix.** While more pages wait on the floor than it admits in half a second (`growth.isBuildingCohort`), each of those is reversed. Those who played before lose a small copy only to
members that wait, and not to an anonymous queue. Exempting them altogether brought the stall back on seed 8101, whose one earlier attendee is in an office.

The figure is the seconds from the first join to 1,500 admitted pages, on 8 seeds. Each row includes those above it, and the steps of a row were not measured apart.

| Step | Mean | Worst |
| --- | --- | --- |
| Before | 6.4 | 7.4 |
| 2, 5, 6 and the allowance of 4 | 5.9 | 7.2 |
| 1 | 6.0 | 7.0 |
| 3 and the reserve of 4 | 5.3 | 6.0 |

At full size, 8 seeds then had audio under 90% for 8 or 9 s and no violation, as had 11 others on earlier forms of the fix. `mass-reload` has no second under 90% on two seeds.

**What failed.**
- A first cohort with thumbnails was as fast, and one with the picture took 13 s or more. Audio alone cannot reach 90%, since a tenth of the pages need a server's feed, and that needs credit.
- One earner in eight of the whole queue, and deferring stripes that found no supplier: each was later by about half a second.
- Measuring fewer uplinks, together with the smaller reserve behind a reverse proxy: the seeds starved, and the cell became unfunded.
- Treating every backlog of pages as a burst: at 60 joins a second, three times as many waited.

**Test.** `TestReportsOfWaitingAttendeesDoNotTrimTheCreditOfThoseWhoPlay` (6), those of `tracker/first_cohort_test.go` (1), `TestStrongUplinksBecomeSeedsOfAFirstCohortThatHasWeakerSeeds` (2),
`TestHandshakesOfABurstWaitForTheAdmissionOfWaitingMembers` (3) and those of `cell/first_cohort_internal_test.go` (4 and 5). Each fails without its change. The whole burst takes 14 minutes of processor time, and is not in CI.

**Cost.** Each speaker is asked for a key frame once a second for about 4 s. Small offices get main video about 4 s later. In those seconds, false reports are trimmed
among the admitted members alone, as they already were while the others waited for their handshakes.

**What remains.** The margin is 1 to 2 s, and a larger burst into one cell has none. `TestBurstIntoAnEmptyRegionHasAudioWithinFourSeconds` is marked: 28% of 3,000 pages have audio by then.
