# n-archive2: a crash and an attendee's removal withheld a recording of version 1

Found by a tester (a model) of the fixes to stores and exports. The fix of n-restore2 caused it.

**Symptom.** Under df5f54c one server was killed, and an attendee was removed 5 s later. After the upgrade the export lacked 1,087 of 1,455 frames, and exited with 1.

**Cause.** Any server that did not see a speaker after a removal counted as cut off, even if its notes had stopped before.

**Fix.** A server counts as cut off only if it wrote a note after missing over 1 s of that speaker. The warning names that reason.

**Test.** Six new cases of `TestVersion1RemovalAppliesToASpeakerWhomARunningServerMissed`. Four older partition cases had the files of a crash,
so their cut-off server now sees another speaker. On real processes no frame is missing, and the exit code is 0.

**Cost.** A cut-off server that took a speaker's removal and saw no media afterwards leaves the files of one that crashed before an attendee's removal.
Both are exported whole, as by df5f54c; `TestVersion1RemovalByAServerWithoutLaterNotesApplies` is marked for that.
In a partition that the notes prove, an attendee's removal still withholds a speaker who left before the partition ended. `--include-withheld` exports that speaker.
