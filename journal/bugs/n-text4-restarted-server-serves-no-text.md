# n-text4: a restarted server served no text

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** A server that restarted while one of its links was down published no text, and answered every vote with 503, for as long as captions went to the server behind that link.

**Cause.** Its catch-up ended only when it held another server's present records. Relayed ones arrive seconds late, so that target kept moving.

**Fix.** It ends once the log has what some server held at its first reply.

**Cost.** None.

**Test.** `TestRestartedServerCatchesUpWhileAnUnreachableOneGoesOnWriting`.
