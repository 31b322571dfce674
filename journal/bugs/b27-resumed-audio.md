# B27: audio that resumes after a stopped clock is lost and misplaced

**Found by** a tester (a model) of the clients.

**How it showed.** After a pause of 3 s, 26 frames were not heard, and were recorded 3 s early.

**Cause.** The capture clock took 500 ms to tell a stopped RTP clock from a backlog, and meanwhile dated frames with the old offset.

**Fix.** Late packets are held until their pace decides. A backlog catches up and keeps its times. If they stay steadily late for 180
ms, or pause four times without catching up, the clock steps before they are dated.

**Test.** `TestAudioThatResumesAfterAStoppedClockHasItsTrueTime`, `TestJitteryAudioAfterAStoppedClockHasItsTrueTime`. The case: 0
missed, 0 misplaced.

**Cost.** The first resumed frame is published at an age of 200 ms. Late audio reaches the recording up to 1 s later.
