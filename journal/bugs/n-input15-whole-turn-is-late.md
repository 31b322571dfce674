# n-input15: the export exited with 0 while an encoder's whole turn was late

**Found by** a developer (a model) who followed a tester's lead that slides without audio by WHIP exported nothing.

**Symptom.** ffmpeg connected with three slides at once, which the agent held as [a queue](n-input4-queue-from-before-the-connection.md) until after the end.
An RTMP encoder was paused from before Go live until after the end. Each export was empty and exited with 0, although a later one had the media.

**Cause.** [The wait for an encoder](complete-before-encoder-backlog.md) only kept a period open, and only an on-air chunk opened one. The speaker also did not know that its source was an encoder before the first frame.

**Fix.** If a time on air ends while the encoder is behind it, the speaker's report opens a period with a mark in place of a chunk. Both cases exit with 3, and with 0 and the media once that has arrived.

**Cost.** Such an export exits with 3 until the encoder catches up or its connection ends. The reports have one more kind of mark, which earlier notes do not contain.

**What remains.** An RTMP or SRT encoder counts as connected from its first converted frame, which SRT's latency or a queue can delay by seconds.
A turn that ends before that gives status 0. No fix was tried: a connected source also takes the speaker ID from other programs, which a stream that is then refused must not do.

**Tests.** `TestExportWaitsForAnEncoderWhoseWholeTurnIsLate`, and for the other direction `TestExportIsCompleteOnceAnEncoderThatSentNothingOnAirHasGone`.
Marked: `TestExportWaitsForAnEncoderWhoseFirstFrameIsNotConvertedYet`.
