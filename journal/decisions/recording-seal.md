# The seal

## Problem

The export inferred completeness from relayed frames, from which server starts other regions had seen, and from speakers' reports. Two histories
often left the same files, so each fix traded a false exit status 0 (B21, n-restore7, n-archive1) for a false 1 (n-saved6, n-admin4, n-archive9).

## Choice

Servers state what they have recorded. A seal is a set of chunks, a set of signers and a generation, and copies merge by union.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where it is stored | A digest in the control log. Only the current meeting's log is replicated, each resend would add an entry, and a digest cannot name what is missing. | In the ledger, and sent to one server of each other region every second. |
| When it starts | After the end. A region that lost all disks in the meeting would seal the remainder. | The chunks are passed on from the start. Only the signature waits. |
| A restore from before the end | Inferring it. | `recording restore` sets a flag, which siblings get with each listing. Such a region never signs. |
| A meeting that is replaced and resumes | Sealing only ended meetings. | A server that runs it raises the generation, which voids the signers. |
| What a backup reads | The servers' API, which lacks the reports and the installation's log. | One data directory: ledgers and indexes before segments, control logs after them, the identity last. |
| Directories of earlier releases | Keeping the inference for them. | They are unverified until servers have run on them. |

None of the rejected options was built.

## What failed

- At first only a server that was not stale could sign. With one link between siblings down after restarts, a region never sealed (three tests).
  Such servers now sign for themselves, other regions carry those signatures, and all of them together count as the region's.
- At first the seal had every chunk before the end that speakers had reported. Those reports include the first chunk of each stream and
  all of an earlier start's spool, so a restore that lost only off-air media gave exit status 1 on 3 of 116 campaign seeds. The chunks' own marks now decide.
- A lost note of a server that was cut off also gave exit status 1 (seed 4100531). Under a seal it is a warning: what only that note could date is withheld anyway.
- The seal did not say whose chunks it listed, so the backup of a region that had lost them exited with 0. A tester (a model) found that. It now has each epoch's region.

## Speakers that have not finished

A speaker who was on air at the last contact gave exit status 1 before the seal, and then 0 with a warning (B21). Both were wrong: the speaker's own reports,
which servers record, say that the epoch is open. It is now `unverified`, for exports and backups, until a report of that program or a later start closes the epoch,
or a producer removes the speaker. The warning also skipped meetings that were sealed without an end.

- Raising the warning as it was gave a false 3 on 4 of 150 campaign seeds: a restore had lost reported off-air chunks. Chunks in a ledger or seal now count as received.
- 5 of the next 500 seeds still gave a false 3. A later start's report was noted like a pause, so it could not be told from an older one, and it included off-air chunks
  from after the end. It now has its own state, which records that the epoch is closed.
- 2 seeds had lost the speaker's spool. There 3 is true, so the checker accepts it only after such a loss, and only with a whole seal.
- The checker now fails a complete export whose period on air a later resend continues.
- A speaker that is killed within about 100 ms of the end gives 3 until its next start (n-archive9).

## Backups

| Wrong status | Cause | Fix |
| --- | --- | --- |
| 0 for a disk that was full for a whole meeting (n-backup1) | Its files equal those from before the meeting. | The server renames an empty marker file, which needs no space. Status 3 for every waiting meeting was rejected: nearly every backup has one. |
| 1 for one backup of each region, with 80 to 400 ms withheld (n-backup2) | The seal reached the disk 100 ms before the note that the log had the siblings' last commands. 200 trials that copied all disks at once missed that. | That note is written 500 ms after the end. |
| 3 for every backup after a restore (n-backup2) | A restored region never signed. | It signs under another name. That suffices for a backup, and not for an export. |
| 3 for a region that a speaker had left on air, for or from its fallback region (n-region3) | Only the speaker's last region gets the closing report. | The backup skips a source if the seal shows that another region has a later part of each of its streams. With any one stream instead, two regions could each defer to the other. |
| 3 for an export after a restore had lost a start from after the end (n-backup3) | The next start reported whole prefixes, with saved off-air chunks that nobody could resend. | It reports the prefix up to the last on-air chunk, and the last chunk. An offline epoch, or one with a report of its own, still needs the whole prefix: its on-air chunks can have left the spool. |

## The checker's exceptions for speakers' disks

| Exception | It excused | It now excuses |
| --- | --- | --- |
| A lost spool | Any status under a whole seal, after any speaker's loss | Status 3 whose only causes are epochs that began before their own speaker's loss, and were on air or unsaved at their last saved chunk |
| An old copy with withdrawn provisional frames | Those frames twice, anywhere | Twice in the recording, since the restore can have destroyed the final version. Never twice in the programme |

Seeds 5,002,800 to 5,003,199 have no wrong status. Seed 5003095 reports a frame in a provisional epoch and in another epoch, while a second program of that speaker runs.
Synthetic programs capture identical frames, so that is probably the checker's error. It is open.

## The checker's exception for restores

`wrong_deletion` excused every chunk that was saved before any restore of its region, also if the deletion followed the restore or preceded the backup.
It now excuses a deletion only if it overlaps the time from the backup to the restore.

## Limits

- No file can know of a speaker who begins to publish while offline.
- If a region loses two disks other than by `recording restore`, and no other region or connected speaker knew of the chunks, it seals the remainder.
  That includes the last second before the loss, and every loss from before this release.
- A backup knew only its own disk, until bugs/n-text3.
- Of seeds 5,002,000 to 5,003,999, none gave a false 0. One gave a false 1, since a restored region's signature listed lost off-air chunks; that is fixed.
  Three gave a false 3 (n-backup3).
- A region's backup awaited a speaker who had moved to another region if one of that speaker's streams had no later on-air chunk there, until bugs/s20.
