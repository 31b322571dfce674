# B8: unread responses took the recording's descriptors

**Found by** a tester (a model) of the previous round.

**Symptom.** Clients without a token held connections for good. At the descriptor limit nothing was saved.

**Cause.** Responses had no write deadline, and connections no limit.

**Fix.** Since 3e9d211 a stalled response ends after 30 s, and `connlimit` reserves descriptors.

**Test.** `TestUnreadResponsesLeaveTheRecordingItsDescriptors` and `TestServerClosesAConnectionWhoseResponsesAreNotRead`.

**Cost.** A server accepts up to 1,024 fewer connections.
