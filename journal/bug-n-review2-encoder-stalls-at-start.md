# n-review2: stalls of the encoder at the start of a WHIP session delay later audio (open)

**Found by** a tester (a model) of the timing fixes.

**Symptom.** After four pauses of 0.3 s of a real-time encoder at the start of its session, audio played at 747 ms instead of 461 ms
for the 20 s observed, in 3 of 3 runs. The speaker was warned.

**Cause.** Until audio has arrived steadily for 180 ms, the pacer takes any three pauses for bursts and adds their length as a delay, which shrinks
only in silence. The fix of n-faults4 exempts only stalls of the gateway's own process.

**What was tried.** No fix. When they arrive, the backlogs look the same as the packets of a bursty encoder, which needs the delay.
A fix could reduce the delay during sound once arrivals are steady.

**Test.** `TestEncoderStallsAtTheStartOfASessionAddNoLastingDelay` is marked as expected to fail: the delay is 280 ms after 20 s. With two stalls it passes.
