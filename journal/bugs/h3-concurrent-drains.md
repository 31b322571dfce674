# H3: concurrent drains stopped a whole region

**Found by** a tester (a model) of the operator's tools.

**Symptom.** Three unforced drains within a second all exited with 0, and no server ran.

**Cause.** Each server judged its siblings by a status up to a second old, and told them nothing of its own request.

**Fix.** A server announces its check, and then reads the siblings' present state. Of two checks at least one sees the other,
withdraws and retries after a random delay. A reload's reopening takes part too.

**Test.** `TestOnlyOneOfConcurrentDrainsIsAccepted`.

**Cost.** A contended request takes up to 3 s.
