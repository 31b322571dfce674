# B3: deleting a sound check stopped the recording

Found by a tester (a model) of the previous round.

**Symptom.** After `recording delete` of a sound check, the real meeting was not recorded.

**Cause.** A tombstone closed the meeting's name for good.

**Fix.** Before a meeting goes live, a deletion covers only the chunks so far. The command asks first.

**Test.** `TestMeetingIsRecordedAfterItsSoundCheckWasDeleted`, and with real processes `TestMeetingAfterADeletedSoundCheckIsRecordedAndReported`.

**Cost.** Scripts need `--yes`.
