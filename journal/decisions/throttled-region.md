# A throttled region of pages

In `downlink-outage-browsers` every downlink of 4,000 pages falls to 400 kbit/s for 9 s. Audio stayed near zero, and took 23 s to return.
All figures are simulated, one run each. The small copy has 1,000 pages and **a quarter of the floor**. With the whole floor, 600 pages had hidden the slow return.

## Causes

Any one of the first four silenced most of the region, so no earlier change had shown a gain by itself.

| Cause | Change |
| --- | --- |
| Pages asked the server for a second copy of the audio that waited in their own queues: 22 MB and 15 MB of retransmissions for 1,000 pages. | A page asks for nothing behind its own queue, or on a narrow link while it hears its supplier of audio. |
| The forecast of TCP's overhead stayed in each window after the real bytes had been debited too. The budget was negative for 5 s. | A window counts at most the present forecast. |
| The acknowledgments of 24 consumers are over half of the link, even with batches. | A page supplies audio to 8 remote members where upload and credit are ample, or once it is narrow. |
| Each relay waited for three manifests of its own, so every hop added up to 50 ms. | Batches end on a grid of region time. |
| A seed's TCP queue held seconds of audio, and the link had no room to drain it. | No manifest is pushed behind a queue of 300 ms. |
| Each lowered level moved video to pages that had not reported yet. The signals took the floor. | Video links and faults wait while levels are falling. If most members are narrow, the cell drops to audio for up to 15 s. |
| Control messages and acknowledgments spent the budget of the seeds' audio. | A congested cell reserves that until the end of each window. |

## Steps

Audio in the fifth to ninth second of the throttle, on the small copy with seed 5. Each row includes those above it.

| Step | Audio |
| --- | --- |
| Before | 0% to 6% |
| No requests, and no forecast | 17% to 27% |
| A fan-out of 12, and the limit on the TCP queue | 24% to 62% |
| A fan-out of 10, and links wait while levels fall | 60% to 69% |
| The grid | 91% to 97% |

Mean audio of the first 12 s, with one part removed or changed. Each row is a pair of runs of one intermediate version.

| Part | With | Without |
| --- | --- | --- |
| No requests | 71% | 32% |
| The limit on the TCP queue | 71% | 62% |
| A fan-out of 10, against 16 and 24 | 71% | 58%, 29% |
| A fan-out of 8, against 12, seeds 5 to 7 | 69%, 80%, 82% | 50%, 59%, 76% |
| The seeds' reserve, seed 7 | 85% | 83% |

The drop to audio and the forecast were not measured alone.

## At full size

Seed 8202, with a warmup of 44 s and the first 23 s: audio 93.5%, egress 8.3% and no violation. Audio is 21% and 70% in the first two seconds, and then 92% to 95%.
**Two targets are missed.** Audio reaches 99.9% at 17 s instead of 15 s, because pages without UDP wait for the credit of video. Main video is 82% at 20 s and 96% at 22 s
instead of 99% from 20 s: all its links are opened anew, from the credit of the picture. Links that stay open through the throttle were not tried.

Seed 8201, the unchanged scenario: audio 90.3%, main 58%, egress 7.0% and no violation. Audio is 99.9% from 21 s on, and main 99% from 26 s on. Two seconds of the throttle have
under 55% of audio, probably while two speakers talk, and only two reach 90%. So another seed may still have `audio_stall`.

## Costs

`all-browsers` in Oceania, seed 7101, 25 s: a fan-out of 8 has 7.00% egress, 99.988% audio and 99.77% main, and one of 24 has 6.96%, 99.987% and 99.87%.
The tracker moves one child of a relay in a second, so a mesh that has formed in a burst has the small fan-out after about 16 s. A throttle before that, or where upload is
scarce, still costs much of the audio: the new links need the same full downlinks.

## What failed

- **The step down was not the cause.** The result was identical without it.
- **The seeds' reserve in every cell.** A short `go-live-rush` had 99.3% of audio instead of 99.8% to 99.9%.
- **No gain:** not repeating a manifest on TCP, a shorter SCTP backlog for audio, falling to audio instead of the picture, holding faults back in the page, and all video for a first cohort afterwards.
- **Refusing only the requests for the newest audio.** Requests for gaps then spent the floor.
- **A datagram path from the server** was not built. Once its queue was bounded, a seed's audio arrived over TCP within 100 ms. A data channel would add SCTP's own stalls, and none of the other causes depends on TCP's retransmissions to seeds.

## First audio of a page

A data channel needs about eight round trips, and a new page waited 600 ms before it leased its audio. It now leases at once, unless its cell conserves or defers requests.
Twenty pages that join 100 hear audio after 390 ms instead of 798 ms.

In a burst, the floor does not pay for every STUN answer, and one answer makes a symmetric NAT look like a cone. A page repeats an incomplete discovery once it has a session.
In `cold-burst-browsers` the tracker then knew 4,020 of about 4,030 symmetric NATs instead of 3,716.
That did not shorten the burst: first audio is 9.8 s, against 8.7 s with an `audio_stall` on f45cb72 (seed 7101, 13 s; other changes lie between the two).
All video for a quarter of the newcomers, instead of an eighth, gave 9.5 s and an `audio_stall`. For one in 32 it changed nothing.

The lease exposed two older faults, by which `TestPageFindsNeighborsAgainAfterAChangeOfNetwork` failed on 9 of 12 seeds. Three suppliers that failed in one tick counted as
isolation although a fourth was heard. And a page that reconnected at once skipped discovery, so the cell took its new address for a proxy's. All 12 seeds now pass.

## The small fan-out from the start

The exceptions for a growing mesh and for scarce upload are gone, and with them the moves of single children. 500 pages that are throttled 10 s after their start
had 22% of their audio from the fourth second on, and now have 99.8%. A narrow page also relays the picture to 8 members; with none, a region of narrow pages had no relay for it.

| Cost, one run each | Before | After |
| --- | --- | --- |
| `cold-burst-browsers` at scale 0.25, seed 1: first audio | 4.8 s | 5.0 s |
| The same with a quarter of the floor, seed 2 | 4.2 s | 4.5 s |
| `congestion-cascade-browsers`, 500 pages of Oceania, 40 s, with [the other changes](uplink-collapse.md): egress, main | 7.1%, 99.64% | 7.5%, 99.71% |
| `one-megabit-browsers`, 20 s, likewise: picture | 98.5% | 98.4% |

Without the drop to audio, or with a drop to the picture, 800 pages of `downlink-outage-browsers` had 91.1% of their audio instead of 92.8%, so it stays.
Both runs also batched manifests only where the link had no room. Neither helped 847 pages on 870 kbit/s, which have 14% to 19% of the picture:
there a key frame takes so long on each hop that the picture is late and earns nothing.

At full size (seed 1, a warmup of 36 s, the first 23 s) a page still loses 3.6 s of audio, which is 91% over the scenario's 40 s. Audio is 99.9% from 17 s on, and main video
94% at 22 s. **Both miss their targets as before.** The mesh had its small fan-out there already.
