# n-faults4: stalls at the start of a WHIP session delayed all later audio

**Found by** a tester (a model) of the record under random faults.

**Symptom.** After four stalls of 0.3 s of the speaker's program, all audio of a real-time encoder played 300 ms late, and was as late in the export.

**Cause.** Until audio had arrived steadily for 180 ms, the pacer took any three pauses for the encoder's bursts. That delay shrinks only in silence.

**Fix.** In that time, a pause that ends within 120 ms of the process's own stall is no burst.

**Test.** `TestProcessStallsAtTheStartOfASessionAddNoDelay`. On real processes, 0 of 1,200 frames are late, and the export is 3 ms off.

**Cost.** If the process stalls at a real burst, the delay for a bursty encoder begins one burst later.
