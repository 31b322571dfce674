# SRT with few pictures a second got silence inserted into its export

**Found by** a tester (a model) of the encoders' fixes. The fix of O1 caused the silence, and not the late pictures.

**Symptom.** With one picture a second by SRT, the speaker's file got 1 s of silence in four steps. Each picture was 1.9 s after its audio.

**Cause.** MPEG-TS holds back a varying part of each burst of audio. Each increase passed for a stop of the encoder's clock, and no decrease undid it. The delay for a steadily late track was also part of the capture times.

**Fix.** Lateness of up to two audio packets and the greatest presentation offset moves no capture time. The delay for a late track applies only to the live path, and allows for that jitter.

**Cost.** When that delay falls, attendees miss as much audio, and the video up to the next key frame.

**What failed.** Moving the delay to the live path alone left the steps. Allowing for the jitter only in the capture times kept the delay from becoming steady, and attendees missed 19 s.

**What remains.** n-input6: the pictures are still 0.9 s late, or 1.7 s with ffmpeg's default muxing. A picture arrives when the next one starts, and the keep-alive frames in between already have later capture times.
No fix was tried. Attendees also miss up to 3 s of audio at the start, until three bursts have shown the delay that they need; 1203d532 played them.

**Test.** `TestAudioInBurstsOfLongPacketsIsRecordedWithoutGaps` and `TestSteadyDelayLeavesTheRecordingUnchanged`. Marked: `TestSparsePictureThatIsHeldUntilTheNextIsRecordedAtItsTimestamp`.
