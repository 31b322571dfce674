# N4: a restarted speaker reported a live meeting as waiting

**Cause.** Feedback makes the state `connected`, and the page's phase came from the view, which can arrive a ping later.

**Fix.** Until the first view, the phase is that of the feedback.

**Test.** `TestConnectedSpeakerHasTheTruePhaseBeforeItsFirstView`.
