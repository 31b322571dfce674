# n-cue2: the worker of a closed speaker page confirmed cues

**Found by** a tester (a model) of the clients.

**Symptom.** For seconds after a Firefox speaker closed their tab, cues got 200, and no page showed them.

**Cause.** The service worker that resends the spool runs the speaker core, which confirmed every cue.

**Fix.** That core ignores cues, so the producer gets 409.

**Cost.** None.

**Test.** `TestResendWorkerConfirmsNoCue`.
