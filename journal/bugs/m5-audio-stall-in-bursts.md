# M5: audio stall in bursts

**Found by** a tester (a model) of the live mesh, in one simulated run each.

**Symptom.** A cold start of a large region of pages, or a mass reload while its server is killed, can leave under 90% of the audio for 10 s or more.

**Cause.** Probably that of M3: a cell without credit spends its floor on video. Neither run was repeated after the fix of M1.

**Open.** No fix was tried, and no test is marked.
