# n-admin1: a prompt for the sound check deleted the whole ended meeting

Found by a tester (a model) of the operator's tools.

**Symptom.** One server was cut off from before `go_live` until after the end. `recording delete` asked about the media from before going live.
It then deleted all 402 on-air audio frames, and kept the report.

**Cause.** The deletion counted as that of a waiting meeting if any server was waiting, and covered the chunks of all servers.

**Fix.** `PrepareDeletion` refuses if one server is waiting and another knows of the end, or has a recording of the meeting and has replaced it.
That also applies to `meeting delete` and the retention. Deleting it as an ended meeting would not work, since the waiting server reopens the tombstone.

**Test.** `TestDeletionIsRefusedIfAWaitingServerCanHaveMissedTheMeeting`. On real processes nothing is deleted under each of three partitions, and everything once they have healed.

**Cost.** The deletion waits until that server has caught up, or is stopped and named with `--without`.
