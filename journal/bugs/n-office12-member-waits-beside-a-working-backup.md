# n-office12: an office member stayed without media beside a working backup

**Found by** the campaign, in seed 9500702, after another change had shifted its timing.

**Symptom.** After a restart of all servers, an attendee on TCP had nothing until the end of the trial.

**Cause.** Its supplier on the LAN answered, and passed on manifests of the new timeline, which the attendee had missed. With a silent primary and no usable media, it left the search to the seeds,
and so neither pinged nor promoted its backup. That backup's other packets counted as contact, so no outage began either.

**Fix.** The search is no longer left to the seeds once the backup sends anything 1.5 s after the primary fell silent.

**Test.** `TestOfficeMemberLeavesADeadPrimaryForABackupThatAnswers`. **Cost.** None known.
