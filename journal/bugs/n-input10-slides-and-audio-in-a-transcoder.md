# n-input10: the export exited with 0 while slides or audio were in a transcoder

**Found by** the developer of [the wait for a transcoder](complete-before-encoder-backlog.md), as its limit. The audio's case was found by looking for the same mistake.

**Symptom.** A transcoder stalled across the end. An export during the stall was complete without slides of 4 or fewer a second, without the last 0.5 s before a pause, or without the audio.

**Cause.** The agent guessed from the frame rate whether a picture was stalled or held by a decoder, and excused the latter. The recording lacks it either way. Audio was not counted at all, and the video reached the end for it.

**Fix.** The timeline lists the pictures that have entered the agent. The first that the transcoder has not output and cannot drop is pending, and so is audio that is over 250 ms behind. The guess is deleted.

On real processes, an export while either transcoder was paused exited with 0 before and exits with 3 now. It exits with 0 afterwards, and without the pause.
Slides that waited for seconds are recorded when they leave the transcoder, since repetitions have taken their times.

**Cost.** If an encoder with B-frames or interlacing pauses its video across the end, the export exits with 3 until its next picture or its disconnection releases the last one.

**Tests.** `TestAudioReportsTheFirstSlideThatIsInTheTranscoder` and `TestVideoReportsAudioThatIsInTheTranscoder`, and for the other direction `TestPictureThatTheTranscoderDropsIsNotPending`.
`TestAudioReportsVideoThatIsInTheTranscoder` now expects the pictures before a pause to be pending.
