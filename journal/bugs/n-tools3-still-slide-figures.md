# n-tools3: a still slide was reported as lost video

**Found by** a tester (a model) of connectors and reports.

**Symptom.** An agent received every frame of a slide, and the report had 29 to 55% video on time. An attendee who received every thumbnail
of a one-layer encoder had 50% picture on time.

**Cause.** The meter took any thumbnail frames without main video for a stall. During a still picture the gateway brings the thumbnail up to date and
repeats it, at a lower rate than the main video. And a second without a thumbnail frame counted as missed, also between two key frames.

**Fix.** Repeated thumbnail frames show no stall, nor do delta frames that follow a pause of both streams. The timeout of 4 s still applies.
A second that needs no thumbnail frame has the share of the one before.

**Tests.** `TestThumbnailOfAStillPictureIsNoStall`, `TestThumbnailOfKeyFramesCountsUntilTheNext`.

**Cost.** If only the thumbnail resumes after a still picture, the stall counts from its next key frame or the timeout.
