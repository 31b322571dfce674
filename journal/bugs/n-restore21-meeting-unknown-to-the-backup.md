# n-restore21: a restored region seals a meeting that its backup did not know

**Found by** a tester (a model) of the operator's tools.

**Symptom.** A region recorded a turn and 5 votes while it was cut off, lost its disks, and was restored from a backup older than the meeting's creation. The export exited with 0 without them.

**Cause.** A restore marked only the meetings that its backup named. For any other, the region looked like one that had been down throughout, and signed an empty seal.

**Fix.** `restore` records its time and the backup's meetings in `.restore.json`. The region signs any other meeting that opened before that time only as restored, so its export exits with 3.
A tester (a model) of that change restored one server and started the others empty, which signed first. The mark is now set while the meeting runs, so it reaches them.

**Test.** `TestRestoredRegionDoesNotSealAMeetingThatOpenedAfterItsBackup`, which also requires 0 for the next meeting.

**Cost.** One file. The comparison uses wall clocks, so the restoring host must not be behind by the time between the opening and the restore. Such a meeting is unverified even if the region recorded nothing of it.

**Open.** A region that loses all its disks and starts empty has no such record, and still signs. So can empty servers beside one restored server, if the meeting has ended before they start. So does one that gets another region's seal over 0.5 s before the installation's log.
`TestExportIsNotCompleteWithoutTheTurnOfARegionThatStartedEmpty` is marked. Empty disks look like a region that was down for the whole meeting, and refusing to seal for that would leave every such export unverified.

**Later.** [Closing records](../decisions/closing-records.md) reveal the lost turn if any log has that time on air, or that computer connects again (`TestSpeakersRecordRevealsTheTurnOfARegionThatStartedEmpty`).
In the marked test the region also loses the command, and the speaker returns with an empty disk. No byte that survives differs from a meeting without that turn, so it cannot pass.

**That proof was wrong.** It compared the meeting with one without that turn, and the right comparison is with a region that was down. The control log has the process that issued each command, and the other regions' notes have the
processes that they compared logs with. If the region has no note of such a start, and none from before it, then it has lost all its disks, and the export exits with 3. A lost start that was in contact after the end does not count,
since the others have its seal. The rule needs no mark from a restore, so it also applies where one came too late; those two variants have no test.

- A first version used only the notes. The test kills the witnesses within their second of buffering, so the commands are needed too.
- The second version gave a false 3 in 1 of 2,000 campaign seeds, 13001071, and would have after any restart of a whole region before a meeting's first speaker: a server writes no note until then, while the others remember it.
  A start now counts only if it ran for 0.5 s after the first entry, and the rule is off if notes were deleted. `TestRestartOfAWholeRegionBeforeItsFirstNoteOrAfterADeletionKeepsTheExportComplete`.
- One lost start without a command is no evidence, since a process can end before its first note.

**Tests.** The marked test passes. `TestExportIsUnverifiedOnlyIfARegionLostAllDisksBeforeItLearnedOfTheEnd` has both directions.

**Cost.** Such a meeting stays unverified, also if the region had recorded nothing, like one after a restore. A region's own backup does not check this.

**What has no fix.** A region that no other has heard since the meeting's first note. With its disks gone, every byte equals that of a region that was down.

## That proof was wrong too

A region that was down keeps its data directories, and an emptied one has new ones. The notes did not say which. The other regions also remember a start from before the meeting's first note, and the rule ignored those.

**Fix.** The first start on a directory sets a flag in its clock notes. If every server of a region has a directory that can be newer than the meeting's first entry, any lost start is evidence.
That closes a region of one server, and one that is cut off before the first speaker. Restores and recordings of earlier releases have no flag, and keep the rule above.

- The flag was first an item of one byte. That alone failed `TestServerStaysReadyIfTheUplinksOfBothSiblingsAreCongested`, as [2 of 60 other seeds do](n-isolated1-congested-siblings.md). It is now a spare bit, and that weakness remains.
- A lower threshold for one server, without the flag, would have given 3 to a server that crashes before its first note.

**Cost.** A region that was down throughout and also lost all its disks gives 3. It has the bytes of one that recorded.

**Tests.** `TestExportTellsAnEmptiedRegionFromOneThatWasDown`: two of its five cases fail without the flag. `TestRegionWhoseNotesWereDeletedDoesNotCountAsEmptied` fails without the export's check for deleted notes, which only a tombstone of an earlier release reaches.

**What has no fix.** Region B starts cut off, records a speaker, and loses all its disks before any other region has had a packet of it. Or B starts for the first time at that later moment, as a slow host of a new deployment does.
Region A gets the same packets, and B starts on empty disks in both. The second needs 0. `TestExportIsUnverifiedIfARegionThatNobodyHasHeardLosesAllDisks` is marked.

**Not closed, and not proved impossible.** The flag is lost if that first start ends before it has had an entry, and so has written no note. The others' memory of an idle region is lost if they all restart before their first note.
