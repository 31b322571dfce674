# n-saved2: further reloads during a key replacement silenced a region

**Found by** a tester (a model) of the saving fixes.

**Symptom.** After `replace-key` for three servers and a reload, two further reloads 9 s apart cost every attendee 25 s of audio.

**Cause.** Every reload advanced the replacement by one server, without the wait between the steps of n-operator9.
The first server reached the final keys while its siblings were at the first step.

**Fix.** A reload during that wait replaces no server's keys. Its other changes apply at once, and its keys become the target of the remaining steps.

**Test.** `TestUnchangedReloadDoesNotAdvanceAKeyReplacement`. On real processes, one run of the same steps had no gap.

**Cost.** A reload cannot shorten the wait, and one that reopens the server for another change restarts it.
