# H9: event streams of a device that has left stay open

**Found by** a tester (a model) of the clients.

**How it showed.** After nine abandoned streams, every server answered 429. A request with an unfinished body also stayed open.

**Cause.** The kernel accepts the small keep-alive writes while it retransmits, for 15 minutes. And the stream cleared the read
deadline before net/http had read the body.

**Fix.** A stream's connection has a `TCP_USER_TIMEOUT` of 12 s. The body is read first.

**Test.** `TestEventStreamEndsAfterItsClientLosesItsAddress`, `TestEventRequestWithAnUnfinishedBodyEndsAtTheReadTimeout`. The case: 200
after 18 s.

**Cost.** An outage of 12 s ends the connection. Behind a reverse proxy, the proxy's own timeout applies.
