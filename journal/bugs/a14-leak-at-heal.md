# A14: backstage speech aired when a partition healed

**Found by** a tester (a model) of the previous round.

**Symptom.** The other region heard 0.3 s or more each time.

**Cause.** Chunks overtook the log.

**Fix.** Since 3e9d211 the speaker and its server mark off-air chunks; see on-air-rule.md.

**Test.** `TestBackstageSpeechIsNotAiredWhenAPartitionHeals`. On real processes, 0 frames were heard at four heals.

**Cost.** Two flag bits of each chunk.
