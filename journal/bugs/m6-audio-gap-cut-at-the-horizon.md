# M6: an event's audio gap was reported as at most 15.1 s

**Found by** a tester (a model) of the live mesh.

**Symptom.** A gap of 26 s was 15.1 s in the report's `events`. The figure "up to 15 s" of the README very likely came from this.

**Cause.** Missed audio was attributed to an event only up to the end of its recovery horizon, 15 s later or at the next event.

**Fix.** A gap that starts within the horizon counts to its end. One that spans two events is in the figures of both. No violation depends on these figures.

**Test.** `TestAudioGapThatOutlastsTheHorizonOfItsEventHasItsFullLength`: 15,000 ms before, 18,000 ms now.

**Cost.** None.
