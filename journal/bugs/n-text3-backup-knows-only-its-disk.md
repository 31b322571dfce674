# n-text3: a backup knew only its disk

**Found by** a reviewer (a model) as J-1, a tester (a model) of the fixes of backups, and a tester (a model) of the operator's tools.

**Symptom.** A backup without `--config`, or without an answer from another server, exited with 0 although it lacked a meeting or a late dismissal. With `--config` it still missed
revocations, erasures, deletions, planned meetings, the questions of a waiting meeting, and absent reports. A restore or an export of a backup that had exited with 3 for missing text exited with 0.

**Cause.** A directory has no record of what its server never learned. The comparison with the siblings was optional, covered only the meetings' control logs and sealed text, and its result was not stored.

**Fix.**

- A server stores the path of its configuration, so a backup asks the siblings also with only `--data-directory`.
- 0 needs the holdings of all servers, or of all but one if none of those has a new or failing disk. A stopped sibling's directory counts if it is on this host.
- The holdings have every control log, the text of meetings in any phase, and the reports. They describe the data directory also during a rehearsal.
- The backup fetches the reports that it lacks, after each server has saved its latest figures. Waiting for their replication would take 10 s.
- A copy that lacks a sibling's text gets a record that lists it. The record replicates like any other, so an export exits with 1 until some source has that text.
- Without a seal of the text, an export needs all directories of the region: a directory does not record whether its text was stale.

**A tester (a model) of this fix found two more.** During a rehearsal the siblings refused the request, so a whole backup exited with 3; the test had passed by reading their directories on the same host.
And a stopped server's backup exited with 0 without the later resend of a speaker who had been on air only offline. The copy's seal now gets the chunks in its siblings' seals,
so it exits with 1, also after a restore (`TestBackupWithoutALateResendIsIncompleteAlsoAfterARestore`).

**Rejected.** A note at an orderly stop that the server was current: the others can start later without it, and its disk is then the same.

**Cost.** With three servers on separate hosts, a backup exits with 3 while the other two are stopped or unreachable, also if it is whole. A sibling of an earlier release counts as not read.

**What remains.** A backup is not compared for sharing choices or replay files. The export of one sealed directory has the decisions up to that directory's time.

**Test.** `backup_evidence_linux_test.go` in `systemtest`, and `TestDirectoriesWithoutATextSealCountOnlyIfAllServersWereRead`.
