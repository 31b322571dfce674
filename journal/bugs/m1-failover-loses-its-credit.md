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

**Test.** `TestFirewalledOfficesKeepTheirAudioThroughAFailover`, in both setups. It checks the audio only.

**Cost.** One more ping and `Status` for a report that is held. A large group on TCP has no backup for some seconds after a failover. A failover can cost each speaker an extra key frame.

**What remains.** Main video takes 3 to 8 s to return, not 2 s. With 500 pages in offices of 10, and a loss 15 s after the start, the region still falls to its floor: audio is
under 90% for most of the next 12 s, as before. A cell that is unfunded plans with half of its allowance, and leaves members waiting who had audio. The fix was not run on real sockets, which needs 20 idle cores.
