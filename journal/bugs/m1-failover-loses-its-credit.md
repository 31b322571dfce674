# M1: one server's loss halved the audio of a region of firewalled offices

**Found by** a tester (a model) of the live mesh.

**Symptom.** 900 pages, 65% of them in offices without outside UDP. After the loss of the primary they had half of their audio and no main video for over 20 s.
The simulator shows it with `--reverse-proxy` (12 `audio_stall`), and for 7 s with paced handshakes.

**Cause.** The audio of 76 feeds costs 1.2 MB/s, and control 0.4 MB/s. Two of three servers have a floor of 1.4 MB/s, so the backup needs credit at once. The members had played
200 MB in the last second, and it was credited with 27 MB of that.
1. Most members noticed the failure by an unanswered report. That report had their last second of delivery, and was lost with the primary.
2. The backup credited a first report at the level that it could give the member, not at the one that the member had played.
3. Everybody dialed a new backup at once. Behind a reverse proxy that cost 1.9 MB.
4. Video broke before the credit came, and the credit ended before the next key frame could earn more.

**Fix.**
1. A member whose media has stopped, or comes from another signer, pings its primary and holds a due report until the answer or the failover, within the existing age limit of 2 s. Each delivery is still reported once.
2. A session's first report counts at the level of its `Join`, within what was published.
3. The next backup on TCP is dialed after one to two redial spreads.
4. The backup asks for key frames when refused seeds have joined and the budget can pay for one to all seeds.

Simulated, the scenario of the find, in the 11 s after the loss. Each row includes those above it, and each figure is one run.

| Step | Setup and seed | Seconds of audio under 90% | Longest gap | Seconds of main under 50% |
| --- | --- | --- | --- | --- |
| Before | Paced, 44 | 7 | 11 s, to the end | 11 |
| Before | Proxy, 44 | 11 | To the end | 11 |
| 1 and 2 | Paced, 44 | 1 | 1.6 s | 7 |
| 1 and 2 | Proxy, 44 | 10 | 9 s | 11 |
| 3 | Proxy, 44 and 1; paced, 1 | 1, 1, 1 | 2.6, 1.1, 1.1 s | 7, 7, 7 |
| 4 | The same | 1, 1, 1 | 1.3, 1.1, 1.1 s | 7, 3, 3 |

Steps 1 and 2 were not measured apart. On the new seed 902 behind a proxy, audio was under 90% for 1 s, and main under 50% for 8 s.

Other faults, against 1203d532, on the new seeds 901 and 902:

| Run | Worst second of audio before | After | Longest gap before | After |
| --- | --- | --- | --- | --- |
| 450 pages, two of three servers fail 3 s apart | 28%, 71% | 90%, 96% | 7.9, 8.8 s | 3.0, 6.8 s |
| 450 pages, each server pauses for 2 s, 2.5 s apart | 19%, 54% | 79%, 90% | 2.2, 2.1 s | **6.8**, 2.2 s |

The longer gap of seed 901 was not traced. `server-stalls` (India at scale 0.012, 50 s) has the same audio and egress within 0.2 points, and 0.3 points more main video.

**Not chosen.** Reporting an unanswered delivery again. The primary may have minted its credit, so the cap would no longer follow from conservation.

**Test.** `TestFirewalledOfficesKeepTheirAudioThroughAFailover`, in both setups.

**Cost.** One more ping and `Status` for a report that is held. A large group on TCP has no backup for some seconds after a failover. A failover can cost each speaker an extra key frame.

## Video, and offices of 10

Main video then still took 3 to 8 s to return. With 500 pages in offices of 10, audio stayed under 90% for most of 12 s.

**Cause.**
1. The backup demoted the members that joined before their credit, and one dropped chunk made it unfunded. That is the cause of [M3](m3-pause-of-all-servers-with-many-seeds.md).
2. The backups had transferred 90% of their floor to the primary, which counted it in advance and took it along. For 5 s they had 0.5 MB/s, and the audio costs 0.7.
3. Members counted withheld video as late, and lowered their own level after 4 s. An office whose entry did so lost its copy.

**Fix.**
1. A takeover starts the ration of M3, which replaces step 4 above.
2. While the region's credit is over nine times its floor, a server without a group keeps its advanced floor. Keeping it on every server cost the test of M3 11 points of main video or more on one seed, or step 3 did.
3. **Not kept:** no chunk counts as late while the cell defers requests. `TestRegionOfWeakUplinksPlaysMostThumbnails` then had 98.9% of the picture, and expects 99%. Step 2 hides that cause in a running meeting.

Simulated, in seconds after the loss. Each figure is one run, and each row includes those above it. The rows of step 2 still had step 3, and every server kept its floor.

| Scenario | Step | Seeds | Audio under 90% | Main under 50% | Egress |
| --- | --- | --- | --- | --- | --- |
| The find | Before | 1, 44 | 1, 1 | 5, 3 | 11.1%, 11.6% |
| | 1 | 1, 44, 2, 7 | 1, 1, 0, 0 | 1 each | 10.2% to 10.4% |
| | 3 and 2 | 44 | 0 | 1 | 10.0% |
| Offices of 10, after 30 s | Before | 2 | 5 | 11, to the end | 17.3% |
| | 1 | 1, 2 | 1, 1 | 2, 10 | 13.6%, 14.0% |
| | 3 | 2, 3 | 1, 4 | 5, 7 | 12.5%, 11.6% |
| | 2 | 1, 2, 3 | 0, 1, 0 | 1 each | 13.9% to 14.3% |
| Offices of 10, after 15 s | Before | 1, 2 | 11, 8, and down to 11% | 14, to the end | 17.3%, 15.8% |
| | 1 | 1, 2 | 1, 9 | 9, 9 | 12.5%, 12.1% |
| | 3 | 1, 2 | 1, 9, and at least 83% after the first | 8, 11 | 12.5%, 11.6% |

**Test.** The test above now checks main video too. `TestSmallFirewalledOfficesKeepTheirAudioAndRegainVideoAfterAFailover` is new. Both pass on the final version.

**Cost.** That of M3. A primary with all attendees has up to 3.4 MB less headroom for a burst, and after a pause of all servers it borrows that floor. With one group of 700 pages, main video then
reached 90% in the same second as with the transfer.

**What remains.** Within about 20 s of the start, the region's credit is not yet nine times its floor, and the primary still holds the backups' floor. Until that window has passed, the 0.5 MB/s
cannot pay for all audio. With offices of 10, 8% to 17% of it is then missing for up to 10 s, mostly for those on TCP, and main video for up to 11 s. Step 2 was not run in that scenario.
`TestSmallFirewalledOfficesKeepTheirAudioThroughAnEarlyFailover` shows it, with 84% of the audio, and is marked as expected to fail.

The ratio is now four. A backup has its floor back only 5 s after the ratio is reached, so with nine a failure 6 s after the mesh had formed fell on either side by chance.
In the 600 pages of `TestFirewalledOfficesKeepTheirAudioThroughAFailover` behind a reverse proxy, main video from 2 s after the failure went from 75, 85 and 53% to 96, 89 and 75% on seeds 2, 3 and 5.

**On real sockets,** with 900 pages on 21 cores and three new seeds, audio was under 90% for at most 1 s, and main video under 50% for 1, 2 and 1 s. One run before the rationing had 1 s and 3 s.
In 1 of 7 runs of 280 agents on a loaded machine, a tester (a model) saw main video at 39% for one second after a kill. That was not traced.
