# An earlier backstage slide was repeated on air in place of the current one

**Found by** a tester (a model) of the clients, in two variants.

**Symptom.** An encoder changed its slide backstage and paused its video. On air, attendees and the programme got the earlier slide. By SRT, or with B-frames or interlacing, that took no fault. By WHIP it took an outage across the change.

**Cause.** The last picture counted as current while other packets arrived. But its successor waited in ffmpeg for the next picture, or was lost whole, which no later video packet showed.

**Fix.** A repetition is dated from when its picture can have been replaced: by a picture that has entered the agent and not left the transcoder, or during an outage, which two consecutive lost audio packets show.
After a pause of 150 ms, H.264 in MPEG-TS also gets a delimiter and an undecodable slice, for which ffmpeg's parser releases the picture.

**Cost.** After an outage backstage, a WHIP encoder's unchanged slide is not shown on air until its next key frame. The speaker is warned.

**Tests.** `TestPictureWhoseSuccessorIsInTheTranscoderIsNotRepeatedAsCurrent`, `TestSlideFromBeforeAnOutageIsNotRepeatedAsCurrent` and `TestPictureInMPEGTSIsPublishedBeforeTheNextArrives`.

The remaining cases are [n-input7](n-input7-lost-or-unterminated-slide.md).
