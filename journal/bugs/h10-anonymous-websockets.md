# H10: WebSockets without a token hold all of a cell's connections

**Found by** a tester (a model), by reading.

**How it showed.** With a cell's connections held by anonymous clients, the next got 503. They were also protected at the process's
limit.

**Cause.** The driver could not tell a connection with a session from one without.

**Fix.** A connection is protected once the machine sends a session's packet on it. At either limit a new connection evicts the oldest
unprotected one.

**Test.** `TestAnonymousStreamsNeitherKeepOutNorEvictASession`, with a limit of 8; no run had 16,384.
`TestUnreadResponsesLeaveTheRecordingItsDescriptors` required an anonymous WebSocket to survive, and now authenticates it.

**Cost.** A flood that fills the limit within one handshake can evict an attendee who is still connecting.
