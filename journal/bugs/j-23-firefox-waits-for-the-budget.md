# J-23: Firefox waited while the egress budget was spent

**Found by** a review (by a model) of the journal.

**Symptom.** Each new connection of Firefox waited in the queue of handshakes for up to 15 s, also a producer's page load.

**Cause.** Firefox offers `h2` when it opens a WebSocket to a new host, so every ClientHello of Firefox was paced. That connection never carries the WebSocket.
With Firefox 153 ESR against two Go servers that logged each ClientHello and request:

| Connection | ALPN | Request |
| --- | --- | --- |
| The page | `h2`, `http/1.1` | HTTP/2 |
| A WebSocket to the page's host | `http/1.1` | The upgrade |
| The first WebSocket to another host | `h2`, `http/1.1`, and then a second connection with `http/1.1` | None, and then the upgrade |
| Each later one | `http/1.1` | The upgrade |

Go's server does not offer WebSockets over HTTP/2, so no client can use such a connection for one. A page of Firefox therefore waited twice for another server.

**Fix.** A ClientHello that offers `h2` never waits, as for Chromium.

**Test.** `TestOnlyTheHandshakesOfWebSocketsWaitForTheBudget` expected the wait for Firefox with `h2`, and now expects none. It still expects it for `http/1.1`. No real Firefox was run against a spent budget.

**Cost.** Firefox's unused HTTP/2 connection to each further server is no longer paced. It was never charged, like other HTTP.
