# n-overlap2: the programme repeated 20 ms at an overlap of two epochs

**Found by** the campaign, in seed 7200319.

**Symptom.** `wrong_chunk`. Two computers published with one link, and the programme had the audio of one instant from both.

**Cause.** The later epoch displaced the other's packets from its own first one on. Their clocks dated that instant a few milliseconds apart, so the other's packet stayed in the main file.

**Fix.** Where two epochs overlap, a packet within 10 ms of the later one's first or last also goes to the overlap file.

**Cost.** None.

**Test.** `TestProgrammeHasTheAudioAtTheStartOfAnOverlapOnce`.
