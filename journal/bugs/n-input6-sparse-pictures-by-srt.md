# n-input6: by SRT, sparse pictures were late and the first sound was missed

**Found by** a tester (a model) of the encoders' fixes. See [o1-silence-in-the-export-of-slides.md](o1-silence-in-the-export-of-slides.md).

**Symptom.** At one picture a second, each was 1.8 s after its sound, live and in the export. Attendees missed up to 3 s of sound at the start.

**Cause.** The demuxer and ffmpeg's parser each held a picture until the next, and it was then dated when it left the transcoder, behind the keep-alive frames. The live delay for bursts of audio needed three of them.

**Fix.** A padded picture [leaves the demuxer at once](srt-pause-between-clips.md). A sparse picture keeps its capture time and gets its lateness as a live delay, as do the frames that are generated between two.
In the first 10 s beside sparse video, late audio raises the live delay at once.

With ffmpeg as the sender, the pictures are now within 10 ms of their sound in the export, and the viewer heard 0.1 s to 34.7 s of 35 s without a gap.

**Cost.** A stall in those 10 s stays as a live delay for about a minute, or until the speaker pauses.

ffmpeg's parser [releases a picture after 150 ms](outdated-slide-is-repeated.md).

**Tests.** `TestSparsePictureThatIsHeldUntilTheNextIsRecordedAtItsTimestamp`, and `TestAudioInBurstsOfLongPacketsIsRecordedWithoutGaps`, which now checks the live times from the first frame on.
