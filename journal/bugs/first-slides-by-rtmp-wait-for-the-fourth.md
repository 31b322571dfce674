# By RTMP, the first three slides waited for the fourth

**Found by** a tester (a model) of the encoders' fixes. It needs no fault, and is older than those.

**Symptom.** An encoder sent one picture for each slide. Attendees got none until the fourth. With one title slide, the export had no video and exited with 0.

**Cause.** ffmpeg's analysis of its input tests `-analyzeduration` only from the fourth packet on.

**Fix.** The transcoder of FLV also gets `-probesize 32`, which is tested after each packet. The tester's viewer now gets the first slide after 0.8 s instead of 18.6 s.

**Cost.** None known.

**Test.** `TestFirstSlideIsPublishedBeforeTheSecondArrives`, with each ffmpeg.
