# A5: a removal missed another spelling of the address

**Found by** a tester (a model) of the previous round.

**Symptom.** Removing `Eve.Adams@Example.com` before she joined said "Removed", and she joined.

**Cause.** Links had the address in lower case, and removals kept the typed text.

**Fix.** Since 3e9d211 subjects have one normal form everywhere, and the answer says whether anybody was connected.

**Test.** `TestRemovalUsesTheNormalSubjectAndTakesASpeakerOffStage`, and `TestConsoleShowsWhatACommandStillLacks` in a browser.

**Cost.** None.
