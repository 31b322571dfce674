# n-spool4: a start that knew of a loss cleared an absent speaker

**Found by** a tester (a model) of the fix of n-spool1.

**Symptom.** A speaker was put on stage, went offline, and then began to publish on a full disk. After a crash and a reconnection the export exited with 0, with 0 of 479 audio frames.

**Cause.** Such a start only refrained from closing earlier epochs. No server knew of this one, and the connection counted as proof that the speaker had nothing.

**Fix.** The start reports the loss, by a mark in its report of earlier starts. The speaker is then unfinished until removed.

**Cost.** A loss in an offline start counts also if the speaker was backstage. The mark uses an existing field.

A start after the end takes its epoch (n-spool2) only once it has read the whole spool. Without that, n-spool2 had made an unreadable spool clear the speaker
(`TestStartAfterTheEndWithAnUnreadableSpoolClearsNoAbsentSpeaker`).

**An unreadable spool.** If every spool file of such a speaker was unreadable, no report named the epoch, and the export exited with 0 until a later start had read them. Reports only grow, so
the start now reports a mark for each earlier start with an unreadable file, and a start that has read all files of that one reports a second mark which withdraws it.
The protocol version is 10, since an earlier server would take the marks for unsent chunks.

Reading the code for that fix showed two more bugs, and the new tests confirmed both.

- A start reads its spool two files at a time. While those had only backstage media, the export exited with 0 although on-air media followed. The files in that queue get the first mark too.
  At first they got it only if no on-air chunk had been read, and a tester (a model) showed that the end of a saved turn then hid them. The marks now replace the report of n-spool5.
- A start with one unreadable file removed the files of other starts without closing their epochs, so the status stayed 3 for good. It now keeps them.

**A regression of the marks.** A fallback region that got only the first mark kept its backups at 3, as a tester (a model) showed. Seals now carry the second mark to every region
(`TestSpoolThatIsReadInItsOwnRegionFinishesTheSpeakerInTheFallbackRegion`).

**Cost of the marks.** About 14 bytes in a report for each earlier start with files. The status is 3 while over 20 s of an earlier start's backstage media are resent, and until the speaker is removed if a file stays unreadable.
A spool that cannot be listed at all still counts as that of another computer: a browser that denies storage gives that error at every start.

**Test.** `TestStartThatKnowsOfALossDoesNotClearAnAbsentSpeaker`, `TestUnreadableOfflineSpoolKeepsTheExportUnverifiedUntilItIsRead`, `TestResendOfOffAirMediaDoesNotHideTheOnAirMediaBehindIt`,
`TestUnreadableFileOfOneStartLeavesTheOtherStartsClosable`.
