# A1: resent backstage speech was exported

**Found by** a tester (a model) of the previous round.

**How it showed.** A speaker's network dropped, and they were moved backstage for 8 s meanwhile. That speech was in the programme and
in their file.

**Cause.** The export took every frame between two aired frames as on air.

**Fix.** Each command is placed on the speaker's own timestamps; see [on-air-rule.md](../decisions/on-air-rule.md).

**Test.** `TestBackstageSpeechThatIsResentIsNotExported` and `TestCommandAcrossAPartitionAppliesFromItsIssue`. On real processes the
files had 0 backstage and 154 on-air audio frames.

**Cost.** The frames within a command's error bound, up to 250 ms, are left out.
