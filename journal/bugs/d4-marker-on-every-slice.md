# D4: a marker on every slice breaks the video

**Found by** a tester (a model) of the previous round.

**How it showed.** 22 of 300 frames, and no warning.

**Cause.** The gateway took every marker bit for the end of a picture.

**Fix.** It trusts the bit only once that has proved reliable, and warns of video that it cannot decode.

**Test.** `TestPicturesAreWholeHoweverTheMarkerBitIsUsed`, `TestVideoWithoutParameterSetsIsNamedToTheSpeaker`. The case, with
GStreamer: 319 frames of about 300.

**Cost.** Such an encoder's pictures wait for the next one, or for 50 ms.
