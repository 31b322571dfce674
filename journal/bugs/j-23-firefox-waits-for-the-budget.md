# J-23: Firefox waits while the egress budget is spent

**Found by** a review (by a model) of the journal.

**Run.** `TestOnlyTheHandshakesOfWebSocketsWaitForTheBudget` shows on today's code that a ClientHello like Firefox's waits for the budget also if it offers `h2`. No real Firefox was run against a spent budget.

**Cause.** Firefox sends the same ClientHello for a page and for a WebSocket, and the server must answer before it sees the request.

**Open.** Exempting it would let a burst of pages [exceed the cap](u10-page-handshakes.md). A separate port for attendees' WebSockets would fix it, and is a change of every deployment. It costs at most 15 s for each connection.
No test is marked, since it would contradict the one above.
