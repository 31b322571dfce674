# Y11: demo exits with a server

**Found by** a tester (a model) who used the pages.

**Symptom.** `demo` exited if one of its servers was killed, and a speaker's link that was issued in its directory had the ID of a running speaker. By reading, a guest's or such a speaker's frames also counted as `wrong_chunk`.

**Cause.** The demo took every exit of a server for a crash, and numbered its speakers without `speakers.csv`. Its audit expected to have observed every speaker but the page's.

**Fix.** Only an exit status above 0 ends the demo, and its summary names the other servers that ended. It records its speakers in the file, and checks later speakers as it does the page's.

**Cost.** The region of such a speaker is unknown to the audit, so their bytes count toward each region's allowance on the backbone.

**Test.** `TestDemoOutlastsAKilledServerAndReservesItsSpeakerIDs`, `TestGuestsFramesAreCheckedOnlyForOrder`.
