# After a loss by SRT, a backstage slide was aired and exported

**Found by** a tester (a model) of the clients.

**Symptom.** A speaker changed a private slide during an outage of 2 s, and then went on air. The programme had 4.7 s of that slide, with exit status 0.

**Cause.** The pictures after the loss went to ffmpeg, which predicted them from the last one that it had, and encoded that as new frames with on-air timestamps.

**Fix.** After a loss, H.264 is skipped until a key frame or a parameter set, as by WHIP. SRT's sequence numbers show a loss on the connection, and the continuity counter one before it.

**Cost.** A loss that SRT does not repair stops the picture until the next key frame, also in the recording, where it used to damage it. Other video codecs are not covered. With intra refresh, old content can stay for one cycle.

**Test.** `TestPicturesAfterALossAreSkippedUntilAKeyFrame`.
