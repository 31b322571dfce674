# n-input10: the export exited with 0 while slides or audio were in a transcoder

**Found by** the developer of [the wait for a transcoder](complete-before-encoder-backlog.md), as its limit. The audio's case was found by looking for the same mistake.

**Symptom.** A transcoder stalled across the end. An export during the stall was complete without slides of 4 or fewer a second, without the last 0.5 s before a pause, or without the audio.

**Cause.** The agent guessed from the frame rate whether a picture was stalled or held by a decoder, and excused the latter. The recording lacks it either way. Audio was not counted at all, and the video reached the end for it.

**Fix.** The timeline lists the pictures that have entered the agent. The first that the transcoder has not output is pending once they span 133 ms from its last output, and so is audio that is over 250 ms behind. The guess is deleted.

On real processes, an export while either transcoder was paused exited with 0 before and exits with 3 now. It exits with 0 afterwards, and without the pause.
Slides that waited for seconds are recorded when they leave the transcoder, since repetitions have taken their times.

**Cost.** If an encoder with B-frames or interlacing pauses its video across the end, the export exits with 3 until its next picture or its disconnection, if over 133 ms wait.

**Tests.** `TestAudioReportsTheFirstSlideThatIsInTheTranscoder` and `TestVideoReportsAudioThatIsInTheTranscoder`, and for the other direction `TestPictureThatTheTranscoderDropsIsNotPending`.

**Regression of the first version,** found by a tester (a model) of the fixes. It counted every picture that the main video selects. But ffmpeg's muxer holds a main picture without a thumbnail until the next one of either layer,
so a whole export exited with 3 after every second pause of ordinary video. The 133 ms cover that. `TestLastPictureOfAMovingVideoIsNotPendingInItsPause` shows it with each ffmpeg.
That last picture still waits for the next, since only a second output of the transcoder would release it. An export can lack it without a report.
