# n-operator7: `meeting delete` left the recording

Found by a tester (a model) of the operator's tools.

**Symptom.** For a meeting that was never ended, and was left by changing `deployment.yaml`, the command exited with 0 and deleted nothing.

**Cause.** The schedule did not know that the meeting had run, so the deletion was skipped.

**Fix.** The servers are asked whether any has a recording.

**Test.** `TestMeetingDeleteIncludesARecordingThatTheScheduleDoesNotKnow`.

**Cost.** Canceling a planned meeting waits up to 5 s for a silent server.
