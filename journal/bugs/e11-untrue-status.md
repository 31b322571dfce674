# E11: pages showed an untrue status

Found by a tester (a model) of the previous round.

**Symptom.** A muted speaker read "Attendees hear you". A busy camera cost the working one, a refused screen gave no message, and a command that "did
not answer" was applied later.

**Cause.** The pages had no state for these outcomes.

**Fix.** The speaker page names a mute, returns to the previous device and explains a refusal. The console shows a command as pending, with what it
lacks.

**Test.** `TestSpeakerKeepsAWorkingCameraAndLearnsOfARefusedScreen`, `TestOnlyJoiningTakesASpeakersLinkOverAndLeavingEndsThePicture`,
`TestConsoleShowsWhatACommandStillLacks`.

**Cost.** None.
