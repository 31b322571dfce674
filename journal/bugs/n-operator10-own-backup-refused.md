# n-operator10: a server refused its own backup from before the upgrade

Found by a tester (a model) of the operator's tools.

**Symptom.** Once a later meeting had media, the server exited: its siblings' directories had "another origin".

**Cause.** It compared its recording of the configured meeting with the siblings' recording of their current one.

**Fix.** The request names the meeting.

**Test.** `TestSiblingsCompareTheMeetingThatAStartingServerNames`.

**Cost.** `/api/directory`, which needs no token, shows whether a named meeting has media.
