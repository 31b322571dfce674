# A pause between two SRT clips delayed every later unmute

**Found by** a tester (a model) of the clients.

**Symptom.** After a pause of 6 s and restarted timestamps, 5.8 s after each unmute were withheld.

**Cause.** A picture without a length waited for the next clip, and was dated then. The next clip was appended to it, and so seemed late by the pause.

**Fix.** A packet is dated by its last part. A padded part also ends it at once, and any further part follows as a continuation.

**Cost.** None known.

**Tests.** `TestPauseBetweenClipsLeavesNoUncertainty` and `TestPaddedPictureDoesNotWaitForTheNext`.
