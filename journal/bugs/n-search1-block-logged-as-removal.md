# n-search1: a report said that an attendee was removed, who kept watching

Found by a tester (a model) of the console.

**Symptom.** A search with a full-width space in a connected attendee's name found nobody and offered Block. The report then said that the person was removed.

**Cause.** The search ignored only letter case and accents. The log had one entry for both the removal of a participant and the block of any text.

**Fix.** The search compares compatibility forms, without spaces and invisible characters. The entry stores whether its issuer found the subject connected, and the log then says "blocked".

**Test.** `TestSearchIgnoresWidthAndSpaces` and `TestStoredLogTellsABlockFromARemoval`.

**Cost.** A block in a log of an earlier release still reads as a removal. That entry has no bit from which the difference could be told.

**J-17.** A removal read as a block if the participant's server did not answer the second lookup. The console now states in its request that its search has found the person.
Another client that omits this still gets "nobody was found connected". `TestRemovalOfAFoundParticipantIsNoBlockAfterTheirServerHasFailed` shows it.
