# n-campaign7: on-air media is withheld after power losses on slow or full disks (open)

**Found by** the campaign, on seeds 3000145 and 3000715. The other 1,998 seeds from 3000000 passed. Both also fail on 1cad16c.

**Symptom.** `on_air_not_exported`. The export withholds one audio frame in the first trial and 7.9 s in the second. It names that media, and is incomplete.

**Cause.** Not isolated. In both trials a speaker's program starts while it is cut off, so its frames have no mark. Two servers of its region then lose power or crash
while their disks are slow or full, probably with the notes that would date the program against a command.

**Why it is open.** No fix was tried, and it is not shown that the frames cannot be placed.

**Test.** `TestExportAfterPowerLossesOnSlowDisks` and `TestExportAfterPowerLossesOnFullDisks` are marked as expected to fail.
