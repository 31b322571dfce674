# n-pacer1: a command during an encoder's burst could omit on-air audio and fail the export

**Found by** a check (by a model) of the fix of n-dating1, with ffmpeg at low frame rates on a busy computer.

**Symptom.** With nine encoders and twelve commands each, the export withheld six parts of 320 to 600 ms, and exited with 1.

**Cause.** Only the last packet of a burst proves that the others were captured before a command. The gateway stopped waiting for it after a pause of 10 ms,
or after 50 ms in all, and a busy encoder needs longer. The omission is older than n-dating1, which made the export report it.

**Fix.** Each packet waits until its own live time, for at most 1 s, unless the arrivals pause for 120 ms. If the pacer would hold it anyway, it also waits for the next burst.

**Test.** `TestBurstThatArrivesInPartsHasCertainSourceTimes` and `TestNextBurstBoundsALateBurstOfAFileAheadOfTheClock`. The same case on real processes exits with 0.

**Cost.** Such packets reach the spool up to that much later.

**Limit.** An overloaded encoder that falls over 250 ms behind at a command is n-dating10.
