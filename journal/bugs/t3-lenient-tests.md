# T3: Tests accepted missing audio and frames

**Found by:** A tester (a model), by reading.

**Symptom.** They ignored `liveness_audio`, or accepted 70% of the audio or 80% of the frames.

**Cause.** Their limits followed what the relay did.

**Fix.** The failover tests now require 95% of every attendee's audio, and the still screen 99% of its frames. At low media rates every
class with UDP needs 99.9%, or 89.9% in the case whose faults are in the measured time; the cap cannot pay for all on TCP. The first join
burst test judges only the cap, and `TestJoinBurstIntoAnEmptyRegionGetsItsAudioWithinTheCap` its audio.

**Test.** Those tests. The relay passed the new limits.

**Cost.** None.
