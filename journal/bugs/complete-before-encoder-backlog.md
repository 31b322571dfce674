# The export exited with 0 while an encoder still had on-air media to deliver

**Found by** a tester (a model) of the clients.

**Symptom.** An RTMP encoder's network was down across the end. The export was complete, and lacked the last 4 s, which arrived later.

**Cause.** The speaker reported the end of its on-air media as soon as it learned of the command.

**Fix.** While an encoder is connected, that report waits until its frames have reached the end of the last time on air.

**Cost.** The export exits with 3 until a silent encoder catches up or its connection times out, and for as long after the end as an encoder is behind the clock.

**Test.** `TestSpeakerHasNotFinishedWhileItsEncoderIsBehindTheEnd`.

## Video in the agent's transcoder

**Found by** a tester (a model) of the fixes.

**Symptom.** The video transcoder was paused from second 5 to 11, and the meeting ended at second 9. The export was complete with video up to 4.7 s. A later one had 8.7 s.

**Cause.** Audio has its own transcoder and reached the end. The speaker could not tell a backlog of the video from a pause.

**Fix.** Each frame carries `PendingSourceTime` from the gateway to the speaker, which waits until that has reached the end too.

**Tests.** `TestAudioReportsVideoThatIsInTheTranscoder`, `TestSpeakerHasNotFinishedWhileOnAirVideoIsInTheTranscoder`.

Its regression for a killed WHIP encoder is [n-input11](n-input11-export-waits-for-a-killed-encoder.md).
Slides and audio in a transcoder are [n-input10](n-input10-slides-and-audio-in-a-transcoder.md).
