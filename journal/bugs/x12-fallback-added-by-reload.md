# X12: a page never learned of a fallback region that a reload had set

**Found by** a tester (a model) of the core.

**Symptom.** After the loss of its region, a page that had joined before the reload showed "No server answers" for good, in 4 of 5 runs.

**Cause.** An attendee fetched the deployment only when it could not follow its assignment. After the reload it could, and after the loss no server was left to ask.

**Fix.** Each `Status` has a digest of the fallback region's cell addresses. An attendee with another digest fetches the deployment, 1.5 to 3 s later.

**Test.** `TestAttendeesLearnOfAFallbackRegionThatWasSetAfterTheirJoin`.

**Cost.** Two bytes in each `Status` of a region that has a fallback region, which is a change of the protocol.
