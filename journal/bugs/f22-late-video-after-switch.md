# F22: video played late after a switch across a long backbone

**Found by** a tester (a model) who checked the record of clients against the promises.

**How it showed.** With 420 ms between the regions, the first frames of a remote speaker played 895 ms after capture, against the promised 800 ms.
Thumbnails of an encoder with one layer started with a frame that was up to 2.4 s old.

**Cause.** The first frames were dated after the last frame of the local speaker, and players knew only that later date. The gateway gave a
thumbnail's last key frame the current time when it repeated it on request, or released it after its rate limit.

**Fix.** A switch dates a frame at most 270 ms later, and players skip the rest of the old stream. If that rest has a key frame, the switch awaits the
next one of the new stream. The manifest tells the postponement, and players count their 800 ms from the true capture. While video flows, a thumbnail
that is behind its source awaits the next key frame.

**Test.** `TestSwitchAcrossALongBackbonePlaysNoVideoLate`, `TestPostponedFrameIsNotPlayedAfterTheVideoLimit`, `TestRunsKeepTheirPostponement`,
`TestThumbnailOfOneLayerIsPublishedWithinTheVideoLimit`. On real processes the oldest of 655 frames played after 744 ms.

**Cost.** Such a switch skips up to 150 ms of the old picture, and a postponed run has up to 6 more bytes. The thumbnail of one layer starts
up to one key frame interval after it is selected, instead of 1 s.

**Unchanged.** After 1.2 s without video, such a thumbnail still receives the frames since its key frame, since the picture that stays depends on them.
