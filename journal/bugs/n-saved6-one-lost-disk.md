# n-saved6: one lost disk made a whole export exit with 1

Found by a tester (a model) of the saving fixes. It is a regression from the fix of n-stores1.

**Symptom.** A server restarted while cut off from its siblings but not from the other region, and later returned with an empty disk.
The export had every frame, and exited with 1: "region number 2 took part in the meeting, and no source has its recording of that time".

**Cause.** `FindLostRegions` took any start that only another region had noted for a lost region, even if the siblings' notes of that time were read.

**Fix.** A saved chunk is on two servers, so such a start is reported only with a sign of a second lost disk: a sibling's start that was noted and has
no notes, a sibling that ran in that period over 2 s beyond its last note, or no sibling with notes from before the period's end.
A first fix required notes of at least two siblings throughout, and so still failed for a sibling that was down, restarted, added or the only one.

**Test.** `TestOneLostDiskIsNoLostRegion` and `TestExportIsCompleteWithoutTheDiskOfAnIsolatedStartWhileASiblingWasDown`.
`TestExportReportsAnIsolatedStartIfASiblingsNotesDoNotSpanIt` and `TestExportReportsTwoIsolatedStartsWhoseDisksAreLost` check two lost disks.

**Cost.** A second loss is not reported if no surviving note names the start that it erased. Those files equal the ones of a sibling that was down.

**Why no exact check exists.** Let a sibling run in that period, write no further note, and stop. In one history it was idle. In the other it saved
a speaker's resend together with the lost server, and then got a copy of its disk from before. All surviving files are equal, and only the
first export is whole. The same holds for a sibling that wrote no note at all and one that got an empty disk. The export exits with 1 for both.

**Closed by [the seal](../decisions/recording-seal.md),** which replaced `FindLostRegions`. The test is `TestExportIsCompleteWithoutTheDiskOfAnIsolatedStartBesideIdleSiblings`.
