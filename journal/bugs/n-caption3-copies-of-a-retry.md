# n-caption3: a delayed copy of a retried caption or vote replaced the original

**Found by** two testers (models), of the record of clients' requests and of the clients.

**Symptom.** A request waited at a paused or cut-off server, and was repeated unchanged on another. When it arrived, the caption moved 13 s in the export, a removed caption returned, and a vote overrode a later one of another device.
A delayed caption with `"revision": 0` replaced all later revisions.

**Cause.** Between equal revisions the later arrival won, and only the arrival dates such a request. A revision of 0 was read as none.

**Fix.** Of the posts with one ID, revision and text, the earliest counts, also for judging whether its speaker was on air. So does the earliest of a named client's votes with one revision, and a server that knows
another choice under that revision answers 409. A caption's record says whether it has a revision. A server that was just paused refuses every vote and caption, since its clock also orders them against other clients'.

**Cost.** Those refusals last 1 s, and pages repeat them. A client that changes its vote without raising its revision is refused.

**Test.** `TestDelayedCopyOfARetriedCaptionChangesNothing`, `TestDelayedCopyOfARetriedVoteDoesNotOverrideAnotherDevice`, `TestDelayedCaptionWithRevision0ReplacesNothing`.
A further tester (a model) found the same mistake with revision 0 in votes: `TestDelayedVoteWithRevision0IsRefused`.
