# n-input15: the export exited with 0 while an encoder's whole turn was late

**Found by** a developer (a model) who followed a tester's lead that slides without audio by WHIP exported nothing.

**Symptom.** ffmpeg connected with three slides at once, which the agent held as [a queue](n-input4-queue-from-before-the-connection.md) until after the end.
An RTMP encoder was paused from before Go live until after the end. Each export was empty and exited with 0, although a later one had the media.

**Cause.** [The wait for an encoder](complete-before-encoder-backlog.md) only kept a period open, and only an on-air chunk opened one. The speaker also did not know that its source was an encoder before the first frame.

**Fix.** If a time on air ends while the encoder is behind it, the speaker's report opens a period with a mark in place of a chunk. Both cases exit with 3, and with 0 and the media once that has arrived.

**Cost.** Such an export exits with 3 until the encoder catches up or its connection ends. The reports have one more kind of mark, which earlier notes do not contain.

**Before the first converted frame.** An RTMP or SRT encoder counts as connected only from then, which SRT's latency or a queue can delay by seconds. A turn that ended before that gave status 0.
Connecting the source earlier would take the speaker ID from other programs, which a stream that is then refused must not do. So the agent now tells the speaker only the time of that connection,
which bounds the input's end in its [closing record](../decisions/closing-records.md). A client that connects and sends nothing keeps the export at 3 until its timeout of 20 s.

**Tests.** `TestExportWaitsForAnEncoderWhoseWholeTurnIsLate`, and for the other direction `TestExportIsCompleteOnceAnEncoderThatSentNothingOnAirHasGone`.
For the first frame, `TestExportWaitsForAnEncoderWhoseFirstFrameIsNotConvertedYet`.
