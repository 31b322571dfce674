# n-golive1: a large region stalls at Go live on machines that stall

**Open.** Found by two runs of `all-browsers` with 40,000 pages on real machines; [the measurement](../measurements/where-the-time-goes.md) has the figures.

**How it showed.** North America, with 13,000 waiting pages, played 26% to 52% of its audio for 7 s after Go live, and under 90% for 10 s. In the other run Europe was under 90% for 10 s in mid-meeting,
with 39% steal time on one server's machine. Both runs are invalid. The simulator has no violation on the first of these seeds.

**What is known.** The servers were not busy, and sent about the floor. At 26% of the audio, the region's credit is 4.7 MB/s, under its floor of 5.25 MB/s, so its cells stay on the floor.
Why the mesh delivered only 26% was not traced.

**Fix, test.** No fix was attempted. No test shows it: the next step is to stall the simulator's pages for up to 1 s during the warmup.
