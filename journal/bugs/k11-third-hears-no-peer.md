# K11: The budget collapsed when a third heard no peer

**Found by:** `TestAudioSurvivesAThirdThatHearsNoPeer` on seeds 3 and 6.

**Symptom.** The worst attendee had 82% of its audio.

**Cause.** Failed suppliers were replaced by members that heard nobody either, so the others lost the video that earns the budget.

**Fix.** Since 3e9d211 an attendee reports its isolation ([growth-after-an-outage.md](../decisions/growth-after-an-outage.md)). Seeds 1 to 9 pass.

**Test.** The same, now on seeds 1 to 6.

**Cost.** Isolated members drop to the picture on a busy server.
