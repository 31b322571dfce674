# K6: A join burst waited long for audio

**Found by:** A tester (a model) of the previous round.

**Symptom.** In `cold-burst` the first audio took 8.6 s.

**Cause.** Handshakes, statuses and rescues took the floor that the seeds needed.

**Fix.** Admission by plan, in 3e9d211 ([admission-by-plan.md](../decisions/admission-by-plan.md)). [earlier-simulations.md](../measurements/earlier-simulations.md) has 4.4 s. In a new run of the first
10 s at full size, 99.8% of the audio is on time.

**Test.** `TestJoinBurstIntoAnEmptyRegionGetsItsAudioWithinTheCap`.

**Cost.** Attendees whom only servers can feed come last; see [U8](u8-slow-start-on-tcp.md).
