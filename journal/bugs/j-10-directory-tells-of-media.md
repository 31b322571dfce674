# J-10: anybody could ask whether a meeting has media

**Found by** a review (by a model) of the journal.

**Symptom.** On real servers, `GET /api/directory?meeting=NAME` needed no token and listed a digest for each start of a speaker.

**Cause.** Every server published the digests, although only a starting server with a directory of format version 1 compares them, and only with siblings that had such a directory.

**Fix.** Any other server omits them. **Cost.** None.

**Test.** `TestOnlyAnUpgradedDirectoryTellsWhetherAMeetingHasMedia`.

**What remains.** An upgraded directory still answers, since the server that asks may have no key that it trusts. The threat model says so.

**No bug.** `GET /api/peer` answers a removed attendee with 200. The body has the module's URLs, and the servers and settings of the public `deployment.yaml`. `/api/events` answered 403.
