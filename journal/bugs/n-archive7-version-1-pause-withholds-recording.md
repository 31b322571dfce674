# n-archive7: a paused server and an attendee's removal withheld a recording of version 1

Found by a tester (a model) of the fixes to exports and deletions. The fix of n-restore2 caused it.

**Symptom.** Under df5f54c a server was paused from 5 s before an attendee's removal until the end. After the upgrade the export withheld 927 of 1,295 frames, and exited with 1.

**Cause.** The server wrote notes when it resumed, so it counted as running and partitioned, and as a possible issuer of a speaker's removal.

**Tried.** Using the latest anchor instead of the latest note changed nothing on real processes: a resumed server also receives the speaker's last frames.

**Fix.** The first note after a pause has the media from before it; in the measured run that was 17 s old. A server is not the issuer of a removal
that lies within such a period, with a margin of 2 s at both ends.

**Test.** Four new cases of `TestVersion1RemovalAppliesToASpeakerWhomARunningServerMissed`. In 2 of 2 runs on real processes no frame is missing, and the exit code is 0.

**Cost.** The export keeps one map entry for each anchor note.

**A partition does not count as a pause.** df5f54c notes no chunk that is over 0.8 s old, and writes the note 1 s after the first chunk, with the time of that write.
So a running server's note has media of at most 1.8 s before it, however late the network or the disk is, and a pause needs over 4 s. The state machine that writes
notes also dates commands, so it cannot issue one while a note is overdue. On real processes a backbone delayed packets by 7 s in four runs, and held them for 11 s in three.
In the first four no anchor was over 1.1 s old; their far servers wrote no later note, which is the remainder of n-restore2. In the other three the removed speaker was withheld.

**Open.** A pause that begins directly after a note, or while no media arrives, leaves the notes of a partition. So the export withholds the speaker, which is the safe side,
as it does within the margins. `TestVersion1RemovalIgnoresAPausedServerWithoutALateNote` shows that, and is expected to fail.
On real processes one of eight pauses began directly after a note, and 434 audio frames were withheld.

**Why it stays.** That server's next note had a backlog: its oldest frame was 1.8 s old. Using that as the sign of a pause would leak. After the backbone had held
packets for 11 s, the servers behind it wrote such notes too, with 1.7 and 1.8 s, and one of them had taken the speaker's removal. Neither server notes anything in between, and an entry
of version 1 names neither its issuer nor a speaker ID. The report does not decide it, since a speaker can also attend. Nor does `speakers.csv`, since df5f54c could give
one ID to two people. So one set of files needs opposite exports, and only the operator knows whom the removal named. All frames are readable with `--include-withheld`.
