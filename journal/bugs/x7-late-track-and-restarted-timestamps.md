# X7: a late track was absent, and restarted timestamps lost half of a stream

**Found by** a tester (a model) of encoders, from public bug reports and specifications.

**Symptom.** Audio or video that started 2 s late was never published. After the timestamps restarted at 8 s, the next 8 s were lost. Neither gave a warning.

**Cause.** ffmpeg selects its tracks at its start, and drops frames whose timestamps go back.

**Fix.** Each track has its own ffmpeg (O2). The timeline continues restarted timestamps by their arrival, with one shift for both tracks.

**Test.** `TestEitherTrackIsPublishedWithoutTheOtherAndDatedBeforeItsConversion` and `TestTimestampsMayRestartOrJump`. The first also showed that a source of at most 320x180 could get its thumbnail
as main video, at half the frame rate, because the layers were assigned by size. A transcoder's layers are now assigned by their order.
