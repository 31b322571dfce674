# N1: an export after a forced start withheld the whole meeting

**Symptom.** One server was gone, and each of the others had an unreadable block. After `--force-start`, the export withheld everything as undatable.

**Cause.** Not the blocks: the repair filled the small disks. A forced start moves all speakers backstage, and those entries were only in memory, with no note of their issuers' clocks.

**Fix.** An entry was issued after its parents, which dates it without a note. Entries that follow the end need no date; without that, their bound
made the export name the 20 ms around the end.

**Limit.** If the meeting had not ended, media after its last command stays withheld until a disk takes the notes.

**Test.** `TestForcedStartOnFullDisksWithholdsNothingOfAnEndedMeeting`.
