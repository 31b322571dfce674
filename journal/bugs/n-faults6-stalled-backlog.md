# n-faults6: a command during a stall removed the on-air backlog from the export

**Found by** a tester (a model) of the record under random faults.

**Symptom.** A speaker's program was paused for 3.5 s, and a restriction came after 3 s. For 7 of 9 speakers, the export lacked those 3 s and exited with 0.

**Cause.** If the program handled the feedback before the encoder's backlog, it marked the backlog as off air. The exception for media that was captured
on air applied only to frames that the pacer had delayed.

**Fix.** It applies to every original frame that was captured before the program learned of the restriction. Such frames go only to the recording,
and the export cuts them at the command's time, as it already did when the backlog came first.

**Test.** `TestOnAirBacklogThatFollowsARestrictionIsExported`. On real processes, all three speakers have 150 of 150 frames.

**Cost.** For those frames the export relies on the control log alone, without a mark in the chunk.
