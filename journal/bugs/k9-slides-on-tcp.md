# K9: Attendees on TCP lost audio far below the cap

**Found by:** The developers ([meeting-cap.md](../decisions/meeting-cap.md)).

**Symptom.** In `slides-on-tcp` they had 97.5% of their audio at 12% egress, also on 3e9d211.

**Cause.** Credit counts only once it has passed the floor of a whole window. Until then a window lives on the floor that is counted in
advance, and siblings advanced only what the seeds need. Audio of 2.8 MB/s outran that whenever two speakers talked or a key frame was late.

**Fix.** While credit exceeds the floor, siblings also advance the floor for audio above half of it. The window's limit is unchanged. Audio
is then 99.99%, and the picture 99% instead of 84%.

**Test.** `TestAudioAboveTheFloorIsPaidWhileTheCreditCoversIt`. The random model of the cap now varies the audio rate too.

**Cost.** If such a server fails, its backup lacks the advanced floor for up to 4 s.
