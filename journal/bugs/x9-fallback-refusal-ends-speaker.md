# X9: a refusal by the fallback region ended a speaker's agent

**Found by** a tester (a model) of the core.

**Symptom.** The fallback region still ran the previous meeting. During a restart of the speaker's own region it refused the token, and the agent exited.

**Cause.** Any server's refusal put the speaker in the state `Refused`, which the agent takes as final.

**Fix.** Of the fallback region's refusals, only a removal counts. The first version ignored that too, and a tester (a model) showed a removed speaker going on air again at home. It costs nothing.

**Test.** `TestRefusalOfTheFallbackRegionIsNotFinal`, `TestRemovalOnTheFallbackRegionIsFinal`.
