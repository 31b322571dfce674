# n-rescue2: handshake pacing closed HTTP/1.1 health checks

**Found by** a tester (a model) of the routing and mesh fixes.

**Symptom.** During 8,000 handshakes, up to 7 of 20 `curl --http1.1` requests for `/healthz` were closed after 4 s.

**Cause.** The fix of U10 took every ClientHello without `h2` or the API's own ALPN name for a WebSocket.

**Fix.** A handshake waits only if it also has an extension that browsers send: GREASE or `delegated_credential`. In captured ClientHellos,
Chromium has the first, Firefox the second, and curl neither. The simulator paces only pages too, and the API's ALPN name is gone.
In the tester's steps, HTTP/1.1 checks now take as long as those over HTTP/2.

**Test.** `TestOnlyTheHandshakesOfWebSocketsWaitForTheBudget`.

**Cost.** Agents on TCP are no longer paced, which reopens [U10](u10-page-handshakes.md) for them. An HTTP/1.1 client whose TLS library sends GREASE still waits.
