# n-archive7: a paused server and an attendee's removal withheld a recording of version 1

Found by a tester (a model) of the fixes to exports and deletions. The fix of n-restore2 caused it.

**Symptom.** Under df5f54c a server was paused from 5 s before an attendee's removal until the end. After the upgrade the export withheld 927 of 1,295 frames, and exited with 1.

**Cause.** The server wrote notes when it resumed, so it counted as running and partitioned, and as a possible issuer of a speaker's removal.

**Tried.** Using the latest anchor instead of the latest note changed nothing on real processes: a resumed server also receives the speaker's last frames.

**Fix.** The first note after a pause has the media from before it; in the measured run that was 17 s old. A server is not the issuer of a removal
that lies within such a period, with a margin of 2 s at both ends.

**Test.** Four new cases of `TestVersion1RemovalAppliesToASpeakerWhomARunningServerMissed`. In 2 of 2 runs on real processes no frame is missing, and the exit code is 0.

**Cost.** The export keeps one map entry for each anchor note. A partitioned server whose notes were delayed in the same way counts as paused, and its removal is not applied.

**Open.** A pause that begins directly after a note, or while no media arrives, leaves the notes of a partition. So the export withholds the speaker, which is the safe side,
as it does within the margins. `TestVersion1RemovalIgnoresAPausedServerWithoutALateNote` shows that, and is expected to fail.
