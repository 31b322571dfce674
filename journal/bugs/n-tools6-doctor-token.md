# n-tools6: doctor misjudged links

**Found by** a tester (a model) of connectors and reports.

**Symptom.** After `meeting start`, `doctor --server-config` failed the open meeting's link and passed the previous one's.
It passed revoked links, and failed a rehearsal link and that of a scheduled meeting.

**Cause.** It compared the token with `meeting` of the local file, and asked no server.

**Fix.** It sends a token whose signature it has verified to `/api/meeting` of each server. That response now also names a revocation and the meeting's end.
A meeting that has not started, a running rehearsal or the lack of an answer gives a warning.

**Tests.** `TestTheServerJudgesALinksMeetingAndRevocation`, `TestMeetingResponseNamesARevocationAndTheEnd`.

**Cost.** One more request to each server, and two optional fields in its response.
