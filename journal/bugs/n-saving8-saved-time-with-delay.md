# n-saving8: "Saved up to" passed media that the gateway still held

Found by a tester (a model) of the fixes to saving and export.

**Symptom.** An encoder sent audio in bursts of 3 s. Its speaker's program was killed once "Saved up to" had passed the end, and 2 s of on-air video
were on no server.

**Cause.** The pacer adds its delay to each capture time, and the saved time used the sum.

**Fix.** The spool gets an original frame's true capture time, and the time on the page passes no frame that waits in the pacer.

**Test.** `TestSavedTimeExcludesTheGatewaysDelay`, `TestOldestHeldTimeExcludesThePacersDelay`.

**Cost.** With such an encoder, "Saved up to" lags by the delay.
