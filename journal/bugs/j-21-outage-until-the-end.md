# J-21: a report omits a speaker's outage that lasts until the end

**Found by** a review (by a model) of the journal.

**Symptom.** On real processes, the only speaker was cut off for the last 10 s of a meeting of 20 s. The report had 99.8% of the audio and 100% of the video on time.

**Cause.** Media is owed once a gap in a stream's counters shows it (n-tools4). Until the speaker returns, servers cannot tell an outage from a program that was ended, or from silence.

**Open.** Counting every absent speaker on stage would report each who has left as a loss. A speaker's report would tell a leave from an outage, but not what was owed: a program omits the packets of a silence,
so a speaker who talks on in the outage and one who falls silent give the servers the same input, and owe different counts. No true figure exists until that computer returns, and the export names the speaker meanwhile. No estimate was built.
`TestAudioIsOwedInAnOutageThatLastsUntilTheEnd` is marked. The meter has the same input in both cases, so a fix must give it another.

**Not run.** No receiver report names the audio that a WHEP viewer's reset discards (n-viewer1). The report gives those viewers separately, as sent.

**No bug.** A sign-in without `?meeting=` means the current meeting. The manual's URL names the meeting, and `TestSignInSelectsTheMeeting` covers both.
