# n-outage6 and n-outage7: saving in 3,400 further outage seeds

**Found by** the campaign, from seed 7000000 on 2b49a263. 26 trials failed a check of the recording, and none was a false exit status 0. The changes for n-outage3, n-outage5 and n-campaign8 cleared the reduced faults of 22.

**n-outage6: a false 3** (seeds 7004660 and 7004878). A speaker who was never on air lost chunks with an old or damaged spool. A later start reported the last chunks of that spool, and the export waited for all before them.
It now expects no chunk that lies between two chunks, or after one, if the control log has all that time off air. That replaces the narrower rule of n-outage1.
It costs nothing unless a speaker would be unfinished. `TestDamagedSpoolKeepsASpeakerUnfinishedOnlyIfTheLogHasThatTimeOnAir` checks both directions.

**n-outage7: the checker's error** (seeds 7004280 and 7004828). A speaker moved to a fallback region that lacked the command which had put it on air. Its page said so, and it marked its frames, which the promise excludes.
The checker excused that only while the speaker's own region lacked the command. It now also does while the speaker uses a fallback region that lacks it. The relay is unchanged: that region's attendees did not get those frames either.
`TestSpeakerFollowsTheStateOfItsFallbackRegion` has the seeds. The first version read that use from the same stream, and so missed it while a still screen sent no main video. The thumbnails now show it too.

**Two later seeds.** In 9101364 a restore lost the first chunks of an epoch from after the end, and the rule of n-outage6 covered only those after a held one. Covering a stream's start too was undone: it gave seed 9500850 a status 0 without 820 saved chunks, which is worse than a false 3.
`TestExportIsNotCompleteWithoutTheSavedStartOfAStream` has that seed. The rule now covers only an epoch whose timestamp 0 certainly follows the end, since no seal lists such chunks and the export never needed them.
`TestExportIsCompleteWithoutTheOffAirStartOfAStream` has the first seed.
In 9100496 a speaker lost its disk with unsent on-air media, so 3 is right. The export named the mark of the unread spool (n-spool4), which the checker did not know. It accepts that mark only if
the lost spool had an epoch that cannot be closed. `TestExportStatusIsTrueAfterALossDuringAResend` has that seed.
