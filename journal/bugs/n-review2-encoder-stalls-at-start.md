# n-review2: stalls of the encoder at the start of a WHIP session delay later audio

**Found by** a tester (a model) of the timing fixes.

**Symptom.** After four pauses of 0.3 s of a real-time encoder at the start of its session, audio played at 747 ms instead of 461 ms
for the 20 s observed, in 3 of 3 runs. The speaker was warned.

**Cause.** Until audio had arrived steadily for 180 ms, the pacer took any three pauses for bursts and added their length to the capture
times. That delay could shrink only in silence, because the export drops audio that overlaps.

**Fix.** Bursts raise only the live delay of n-live5, which the recording does not use. It ends, also during sound, once no burst has needed it
for three times its length, and at least 1 s.

**Test.** `TestEncoderStallsAtTheStartOfASessionAddNoLastingDelay`. In the tester's script, 35 frames play late, and the rest at 462 ms.

**Cost.** Attendees miss as much audio as the delay was long, 14 frames in that script. The recording has them. The delay cannot be avoided at first:
up to the last stall, the arrivals are those of a bursty encoder, whose audio is lost without it.
