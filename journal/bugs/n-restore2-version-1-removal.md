# n-restore2: a recording of version 1 exports a removed speaker

Found by a tester (a model) of saving, backup and restore.

**Symptom.** Under df5f54c, a speaker was removed through the other side of a partition. After the upgrade the export had 8.2 s from after the removal, and exited with 0.

**Cause.** A removal names a subject, and a log of version 1 binds speaker IDs only to names. So no removal concerned any speaker.

**Fix.** A server of version 1 disconnects a speaker once it has the removal. So the export clears a speaker whose media reached every server after a removal.
If a running server missed it, the speaker's frames from that removal on are withheld.

**Test.** `TestVersion1RemovalAppliesToASpeakerWhomARunningServerMissed`. The tester's case now has no frame from after the removal, and exits with 1.

**Cost.** A server that was cut off and took a speaker's removal leaves the same files as one that was down while an attendee was removed elsewhere.
Withholding both caused n-archive2, whose journal has the present rule.

**Limit.** If no server saw the speaker live after the removal, resent frames are exported. That is wrong if a removed speaker had stopped publishing, and
resent them to a server that still lacked the removal. Version 1 does not record when chunks were resent, so its files equal those of any offline speaker
after an attendee's removal. Withholding both was tried, and made the export of the real meeting in `testdata/version1` incomplete.

**Test of the remainder.** `TestVersion1RemovalAppliesToResentFrames` is expected to fail.

**Why no exact rule exists.** An entry of version 1 has neither its issuer nor its arrival times, and a server writes notes only while it receives live media.
So three pairs of histories leave equal files:

| A speaker was removed | An attendee was removed |
| --- | --- |
| By a cut-off server that received no media afterwards | While that server was down |
| While offline, and resent to a server without the removal | While that speaker was offline |
| Behind a partition, and was disconnected at its end | Behind a partition, at whose end the speaker left |

The first pair needs no rare fault: a region without speakers, cut off until the speaker was disconnected, left 7 s from after the removal in 4 of 4 exports on real processes.
Withholding it was tried, and caused n-archive2. The export is whole for the first two pairs, as that of df5f54c was, and withholds for the third.

**Rerun (Z7).** df5f54c recorded the first pair on real processes, and today's servers exported 350 audio frames from after the removal, with exit status 0.
`TestVersion1RemovalAppliesToASpeakerWhomNoServerMissed` has the first two pairs, and is expected to fail. It replaces the test of the remainder, which had been deleted.
No rule on these files can pass it together with the unmarked cases. The export would need `speakers.csv` as another input.
