# B13: audio of a speaker's other program was in no file

**Found by** a tester (a model) of the previous round.

**How it showed.** A speaker changed region in a partition with clocks 25 s apart, or one link was used on both sides. Aired audio was
in no playable file.

**Cause.** The export ordered a speaker's epochs by their numbers, which come from calendar clocks, and a track holds one voice at a
time.

**Fix.** Epochs are ordered by their measured times, and the earlier program's part of an overlap gets a file of its own.

**Test.** `TestEpochsAreOrderedByCaptureTime` and `TestBothUsesOfOneLinkInAPartitionAreExported`. On real processes the speaker's files
had every aired audio frame in both cases.

**Cost.** A speaker can have files named `-overlap-K`.
