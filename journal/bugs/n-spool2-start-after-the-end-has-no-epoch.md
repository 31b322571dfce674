# n-spool2: a start after the meeting's end neither dated nor cleared earlier ones

**Found by** a tester (a model) of the operator's tools, as two bugs.

**Symptom.** A speaker restarted their encoder during an outage, and resent from a start after the end. The export withheld all 474 later audio frames, with exit status 1.
A speaker who had done a sound check and was put on stage in their absence kept the export at 3, although they reconnected as it advised.

**Cause.** A program without a source takes an epoch for its pings only while it can join, or after an offline start. Without one, no server reads its clock. Nothing then placed
the unannounced epoch of the new encoder, and nothing showed the contact.

**Fix.** A program whose epoch log has any earlier start takes one such epoch also after the end.

**Cost.** Each such start adds a few notes to the ended meeting's history.

**Test.** `TestStartAfterTheEndDatesAnEpochThatNoServerSaw`, `TestStartAfterTheEndClearsAnAbsentSpeaker`.
