# A31: the speaker page went on air without a click

Found by a tester (a model) of the clients.

**Symptom.** A double click undid Leave or Camera off, Mute looked effective beside an encoder, a restarted program published an old tab, and a screen
was shared again after Leave and Join.

**Cause.** The page retried its session without end, and Leave kept the screen's track. The changes for A9 and A10 already covered the other steps.

**Fix.** A program that is stopped tells its page to leave. After a crash the page rejoins only within 30 s, and shows the state before it sends.
Leave ends the screen share.

**Test.** `TestSpeakerPageLeavesWhenItsProgramIsStopped`, and two more cases of `TestSpeakerPageKeepsSourcesOff`. The 30 s limit has no test.

**Cost.** After a deliberate restart, or 30 s of sleep, the speaker selects Join again. Stopping takes 0.2 to 2 s longer with a page open.
