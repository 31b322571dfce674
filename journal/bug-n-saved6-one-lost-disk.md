# n-saved6: one lost disk made a whole export exit with 1

Found by a tester (a model) of the saving fixes. It is a regression from the fix of n-stores1.

**Symptom.** A server restarted while cut off from its siblings but not from the other region, and later returned with an empty disk.
The export had every frame, and exited with 1: "region number 2 took part in the meeting, and no source has its recording of that time".

**Cause.** `FindLostRegions` took any start that only another region had noted for a lost region, even if the siblings' notes of that time were read.

**Fix.** Such a start is not reported if every sibling, and at least two, has notes of one start that spans the noted period at its worst clock bounds.
A chunk needs two servers to be saved, so a server without contact to a sibling saved none.

**Test.** `TestExportIsCompleteWithoutTheDiskOfOneIsolatedStart`. `TestExportReportsAnIsolatedStartIfASiblingsNotesDoNotSpanIt` checks that two lost disks are still reported.

**Cost.** Two searches of the clock graph for each such start and observer. The export still exits with 1 after these steps if a sibling was down,
restarted or retired in that period or wrote no note after it, if the region's servers changed later, or if the region has two servers.

**Open.** Those cases remain, since the check cannot tell a sibling without notes of that period from a second lost disk.
`TestExportIsCompleteWithoutTheDiskOfAnIsolatedStartWhileASiblingWasDown` shows the first, and is marked as expected to fail.
