# A server that refused the token kept an attendee on a dead primary

**Found by** `TestOfficeRelayFollowsMeetingsAndRehearsalsUntilItIsRevoked`, which failed in 2 of 8 runs under load.

**Symptom.** After a rehearsal had ended, an office relay stayed joined without media for over a minute, and dialed one server six times a second.

**Cause.** The search for a running server renews the time of the last contact at each probe reply. A server that answered probes and refused the rehearsal's token was found again at once, so the session with the restarted primary never timed out.

**Fix.** The search ignores the replies of a server that has refused the token.

**Test.** `TestProbeReplyOfARefusingServerDoesNotKeepASuspectPrimary` in `internal/attendee`, and the test above.
