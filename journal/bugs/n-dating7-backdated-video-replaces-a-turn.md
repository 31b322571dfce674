# n-dating7: backdated video replaced up to 5 s of the previous speaker in the programme

**Found by** a tester (a model) of the timing fixes. The fix of n-dating5 caused it.

**Symptom.** A pinned speaker played a file with audio from second 5. Attendees saw 514 frames of the previous speaker, and the programme had 362.

**Cause.** The new turn began at the backdated key frame, and a turn ends the previous one.

**Fix.** A server leaves a backdated frame out of the turns while its time precedes the last picture of the previous source.

**Test.** `TestBackdatedFramesDoNotReplaceThePreviousTurn`. In 2 of 2 runs the programme has all that attendees saw of the previous speaker.

**Cost.** The programme cuts at the next key frame, 0.9 s after the live switch in those runs. The earlier frames are only in the speaker's file.
