# n-input3 (limit): a standing delay of at most two audio packets is not skipped

**Found by** a tester (a model) of encoder input. It predates the fix of n-delivery1.

**Symptom.** With Opus packets of 120 ms, a queue of 230 ms for 4 s leaves audio at a latency of 790 ms, and 240 ms late in the export.

**Cause.** `skipDelay` requires over two packet durations, because the export recognizes a skip by the distance of two packets within it.

**Fix.** None was attempted. A shorter skip need not contain two packets, so with a lower threshold the export could drop its audio as an overlap.

**Test.** `TestDelayOfUnderTwoPacketsIsNotSkipped` checks that the delay stays within two packets and no audio is lost.
