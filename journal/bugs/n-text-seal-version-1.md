# An earlier meeting of df5f54c waited for a text seal for good

**Found by** a tester (a model) of the fix of S4.

**Symptom.** After the upgrade, its export and every backup exited with 3.

**Cause.** Text logs are sealed by the meeting's name, which a control log of version 1 lacks. The marker of the data directory demanded a seal of every meeting.

**Fix.** A meeting with such a control log and no text log needs no seal. That release had no text, and a later one that runs the meeting rewrites the control log.

**Cost.** None.

**Test.** `TestMeetingOfVersion1NeedsNoTextSeal`.
