# n-text2: voters on old disks

**Found by** a developer (a model), while fixing O4.

**Symptom.** With a disk or a backup, whoever created a poll before this release can test how a known person voted on it. No link gives that.

**Cause.** Stored votes are keyed by a value that follows from the nonce. The file of O4 has the details.

**Fix.** A server rewrites its file with the mask that it already applied when serving it. The mask can unite only the votes that it sees, so it waits until the meeting has ended, and the log has every region's final seal
and all that those list. All servers then write the same records. An export gives each unmasked vote of a directory its record's name as a further ID, so an old backup and a new disk count it once.

**Cost.** One pass over each ended meeting's log after a start.

**A regression.** A tester (a model) restored a region from an old backup of a live poll. It got the later votes masked from the other region, nothing linked them to its own, and its console had 37 votes of 28 people.
A masked vote now also names the person's next one, so any part that is masked separately is linked to the rest (`TestVoterCountsOnceWhicheverVotesWereMaskedSeparately`). Until its own rewrite, seconds after it has caught up, such a server can still show too many.

**No fix exists** for a backup or a disk image that was taken before the rewrite: no program can reach it. Replace such backups. `TestBackupOfAnEarlierReleaseDoesNotRevealVotersAfterTheUpgrade` is marked.

**Test.** `TestOnlyAWholeSealedLogIsMasked`, and `TestVersion3FilesAndBackupOpenWhole` on the files of 1203d532, which also exports its backup together with a rewritten disk.
