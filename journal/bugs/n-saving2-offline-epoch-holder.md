# n-saving2: an offline epoch was judged as the speaker ID's first holder

Found by a tester (a model) of the fixes to saving and export.

**Symptom.** Ann and later Bob had ID 1. Bob stayed backstage, and his program started offline. That media was in the programme and in Ann's file.
With the roles reversed, his on-air media was in no file.

**Cause.** A binding applied from its epoch on. The fix of B18 gave offline epochs generation 0, which precedes every binding.

**Fix.** A binding of an offline epoch applies to that epoch alone. Each server that gets a ping with it writes one, unless the log already gives that
person.

**Test.** `TestOfflineEpochOfAReusedIDBelongsToItsPublisher`.

**Cost.** Up to one log entry for each server and such a start. An epoch that ended before any server answered has no binding; see B18.
