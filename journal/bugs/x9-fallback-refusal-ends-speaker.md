# X9: a refusal by the fallback region ended a speaker's agent

**Found by** a tester (a model) of the core.

**Symptom.** The fallback region still ran the previous meeting. During a restart of the speaker's own region it refused the token, and the agent exited.

**Cause.** Any server's refusal put the speaker in the state `Refused`, which the agent takes as final.

**Fix.** Only the speaker's own region decides that. The cost is that a removed speaker whose region is down sees "Reconnecting" until it returns.

**Test.** `TestRefusalOfTheFallbackRegionIsNotFinal`.
