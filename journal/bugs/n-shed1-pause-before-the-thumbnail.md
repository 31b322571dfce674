# n-shed1: the picture pauses when the thumbnail replaces the middle layer

**Found by** running a test with one pinned seed on 30 others, after a change of packet sizes had failed it.

**Symptom.** A simulated speaker's uplink falls from 2 Mbit/s to 600 kbit/s. The main channel should show the thumbnail 3 s later. In 13 of 30 seeds it takes 4.1 to 5.1 s, mostly only in the distant region.
1b181d26 does so in 19 of 30.

**Cause.** Not traced. One cause of late shedding is fixed: see [closing records](../decisions/closing-records.md#what-went-wrong-on-the-way).

**Test.** Marked: `TestThumbnailReplacesTheMiddleLayerWithoutAPause`.
