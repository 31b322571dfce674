# By RTMP or SRT, the last picture before a pause of the video was dropped

**Found by** a tester (a model) of the clients.

**Symptom.** An encoder cut to a slide and paused its video. Half of the slides were missing from the programme or the thumbnail, and the previous scene stayed.

**Cause.** The limit on the frame rate dropped a picture although none followed. A main picture without a thumbnail also waited in ffmpeg's muxer.

**Fix.** Both layers always take a picture whose scene score exceeds 0.02.

**What remains.** A last picture that differs less from its predecessor can still be dropped. Knowing that it is the last would delay every second picture by its interval.

**Cost.** One comparison of each picture per layer, and a further frame at each cut.

**Test.** `TestCutBeforeAPauseOfTheVideoIsPublished`.

**Regression of the first fix.** A tester (a model) found that motion with repeated pictures counted as cuts, which doubled the thumbnail's rate and froze it. A cut now needs twice the recent peak score,
so one that follows strong motion can still be dropped. `TestMotionWithRepeatedPicturesKeepsTheThumbnailsFrameRate`.
