# n-golive1: a large region stalls at Go live on machines that stall

**Fixed in simulation by [audio leases](../decisions/audio-leases.md), and open until the run on machines is repeated.** Found by two runs of `all-browsers` with 40,000 pages on real machines; [the measurement](../measurements/where-the-time-goes.md) has the figures.

**How it showed.** North America, with 13,000 waiting pages, played 26% to 52% of its audio for 7 s after Go live, and under 90% for 10 s. In the other run Europe was under 90% for 10 s in mid-meeting,
with 39% steal time on one server's machine. Both runs are invalid. Without stalls, the simulator has no violation on the first of these seeds.

**What is known.** The servers were not busy, and sent about the floor. At 26% of the audio, the region's credit is 4.7 MB/s, under its floor of 5.25 MB/s, so its cells stay on the floor.

**In the simulator.** North America of `all-browsers` with 1,040 pages, one run each. Pages pause at random for up to 1 s, a seventh of the time, and nothing is owed to a paused one.

| Pauses | Audio of the running pages in the seconds after Go live, in percent |
| --- | --- |
| For the 10 s before Go live | 97, 100, 100 |
| The same, and for 3 s more | 55, 66, 77, 86, 94, 97, 99 |
| Preemptions of 250 ms on average throughout, with nobody exempt | 64 to 79 for all 11 s, without main video, and `audio_stall` |

So the guess was wrong: earlier stalls do not spoil the mesh. Each stalled relay interrupts its subtree, and three hops that each run 85% of the time deliver 61%.

**Why servers cannot make up for it.** The missing 45% of 1,040 cost 3.9 MB/s at 8.3 kB/s each, and the floor is 2.26. Audio that is played earns 1.4 kB/s, so credit must come from video, which the same stalls break
at every frame. With 13,000 pages the floor of 5.25 MB/s rescues 5%. So the second paths for audio must cost no egress.

**Test.** `TestRunningPagesHaveAudioWhileOthersStallAtGoLive` had 83%, and now passes its limit of 90%.

**The slow start of main video** at 13,000 pages had other causes, which [the waiting room](../decisions/waiting-room.md) lists. It is gone on machines at that size.
