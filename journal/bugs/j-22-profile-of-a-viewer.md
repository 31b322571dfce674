# J-22: a viewer gets a profile that it did not negotiate

**Found by** a review (by a model) of the journal.

**Symptom.** A real speaker agent accepted ffmpeg's High profile. In the gateway's test, a WHEP viewer that had negotiated Constrained Baseline received such a frame.
A player that decodes only what it negotiated would have no picture; none was tried.

**Cause.** Servers do not transcode, and a viewer negotiates once, before it is known who will speak.

**Open.** Refusing Main and High would break encoders that work today, and withholding such video would take the picture from browsers that decode it. The manual's command selects Baseline.

**Test.** `TestViewerReceivesOnlyTheProfileThatItNegotiated` is expected to fail.
