# n-tools4: a speaker's outage was reported as 100% video

**Found by** a tester (a model) of connectors and reports.

**Symptom.** The only speaker was cut off for 15 of 45 s. The agent received 64% of the video, and the report had 100%.

**Cause.** The layout drops an absent speaker after 1 s, which ended the meter's wait of 4 s. Unlike for audio, nothing read the gap in the counters afterward.

**Fix.** When the same main stream resumes after a gap in its counters, and its speaker stayed on air, the gap is owed, at most one frame interval for each missing chunk.
Seconds that an attendee has already reported are added with its next report. On real processes the report now has 66%.

**Test.** `TestPictureIsOwedUnlessItsAbsenceIsDeliberate`.

**Cost.** None. As with audio, the loss counts once the speaker returns, since until then the program may have stopped. Up to 1 s at its start is not counted.
