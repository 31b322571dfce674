# n-saving1: a program that started offline aired a backstage slide

Found by a tester (a model) of the fixes to saving and export.

**Symptom.** A backstage speaker's program started offline and showed a slide. It connected after the move on stage, and viewers got that slide.

**Cause.** If the first feedback said on stage, content of any age counted as on air, so the gateway's repeated key frame was aired.

**Fix.** The first feedback tells for how long the speaker has been on stage (n-second4) and unmuted. Video that repeats older content is marked as
backstage. The first fix did that only after an offline epoch, so a program that connected within 2.5 s still aired the slide. It now applies at every start.
The same mistake aired backstage or muted frames that the gateway had delayed past the first feedback, 4 s of them in the test. Those now go only
to the recording, where the control log judges them.

**Test.** `TestBackstageSlideOfAnOfflineEpochStaysOffAir`, `TestBackstageSlideAmongHeldFramesStaysOffAir` and
`TestDelayedOffAirFramesFromBeforeFirstContactStayOffAir`. `TestOnStageSlideAmongHeldFramesIsRepeatedOnAir` checks the other side.

**Cost.** Four optional bytes in the feedback. A restarted server counts from its restart, so a picture from before both that and the program's
first connection waits for the encoder's next key frame.
