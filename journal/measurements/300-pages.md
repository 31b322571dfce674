# 300 Chromium pages on several machines

The question: do 300 real pages keep their media, their delay and the cap over delayed, lossy links while relays and a server are killed, and does the
page model predict their egress within a point and their missed media within a factor of 2? One machine of 32 cores is [overloaded by 40 pages](browsers.md),
and below about 100 the cap's floor governs, so only several machines can answer it.

## Method

[`TestMeetingOnMachines`](../../docs/testing/browser-tests.md#pages-on-several-machines) and `bench simulate` both ran `pages-300.yaml` on the product of 90dccc8.
It has 312 pages, each its own Chromium behind the kernel's NAT, with 2 to 24 ms and 0.1% to 1% loss each way. The speakers are 169 ms away and send 1.36 Mbit/s.
In two minutes, the best 3 and then the best 9 uploaders (23 to 31 consumers each) are cut off and killed, and then one of the region's three server processes.

There were 46 virtual machines of 8 cores: one for the servers and speakers, and 45 with six or seven pages. Ten more were left out before the start, for over 8% CPU steal in a probe of 10 s.
Frames are matched by checksum where the core hands them to the player, and egress is counted at the servers' link, so neither comes from the relay's counters. Depth is the page's own account.
One page per machine also decoded, and timed its sound at the output. Clocks drifted by up to 5 ms, and the tunnels added 2 to 6 ms per round trip.

## Result of one run

| | Egress | Missed audio | Missed main video | Missed thumbnails |
| --- | --- | --- | --- | --- |
| **All 312 pages** | **6.06%** | **0.114%** | **3.50%** | **1.31%** |
| Model, seeds 1 and 2 | 4.89%, 4.82% | 0.0013%, 0.0015% | 0.45%, 0.47% | 0.22%, 0.22% |
| 146 pages on machines with under 5% steal | | 0 | 0.65% | 0.25% |
| 138 pages with 5% to 20% | | 0.0007% | 1.02% | 0.29% |
| Both, 284 pages | | 0.0004% (6 frames) | 0.84% | 0.27% |
| 28 pages with 26% to 53% | | 1.23% | 29.8% | 11.6% |

| Decoded sound | Intact | p50 | p99 |
| --- | --- | --- | --- |
| All 45 pages | 98.36% | 539 ms | 562 ms |
| The 42 that were at least three relays deep | 98.43% | 539 ms | 561 ms |
| The four on the machines with over 20% steal | 67% to 93% | up to 544 ms | up to 602 ms |

- **The test failed** its limits of 99.9% audio and 99.5% main video. The delay and the cap held.
- **The model misses the whole audience**: its egress is 1.2 points too low, and its missed main video 8 times. It has no processor, and four machines had over a quarter of theirs stolen.
  For the other 284 pages it is within a factor of 1.9 for main video and 1.2 for thumbnails, and 3.6 times too pessimistic for audio, on 6 frames. That division was chosen after the run.
- The starved pages did not cost the others their audio. The kills cost those 284 pages no audio frame.
- The server's death cost them 70% of their missed main video, 0.7 s per page against about 0.5 s in the model. That alone exceeds 0.5% of two minutes.
- Between the faults, the servers sent the mesh 3 to 4 copies of the media, and about 2 in the model. A copy is 0.4 points. The cause is not found. A guess: the model forwards without
  processing time, so its mesh meets `lag_target` with fewer seeds. The nine server-fed pages take 3.7 points of the model's egress.
- Stalling the links of 28 simulated pages brackets the real egress: 100 ms every 250 ms gives 5.38% and 0.58% of main video missed, and 200 ms every 500 ms gives 8.38% and 1.28%.
  The stalls' lengths were not measured, so this shows only that steal can explain the gap in egress.
- The model is unchanged, since one run on such machines does not measure a laptop's processing time.

## Earlier runs and wrong guesses

| Run, 24 s measured | Audio | Main video | Note |
| --- | --- | --- | --- |
| 4 pages, three programs on one machine | 100% | 98.0% | Sound at 546 ms at p99. |
| 20 pages on three machines | | | Did not start: one page got no `load` event. |
| The same, all decoding sound | 92.1% | 56.3% | 80% of the cores busy, and 51% steal on the speaker's machine. |
| 7 pages on one machine that was 98% busy | 97.3% | 57.5% | A profile. |
| 4 pages in one program, beside the next run | 99.92% | 98.1% | Like all of these, it fails the limit for video. |
| 4 pages in three programs | 100% | 94.7% | |

- Counting frames was expected to be far cheaper than playing them. Such a page still takes half a core: 30% in its workers, and about 45% in Chromium's IPC, WebRTC and pool threads.
- In 4 of about 340 loads at 1% or 2% loss, the document stayed `interactive`. The connection had nothing outstanding, and the page's workers ran. The cause is unknown. The tests now wait for the Join button.
- The first simulation had 25 frames/s and 7 ms of encoding, not the measured 22 and 17: 4.96% egress, 0.52% of main video and 0.07% of thumbnails missed.
