# U10: The handshakes of a burst of pages exceeded the floor

**Found by:** A simulated burst of pages.

**Symptom.** 13,000 pages that joined an empty region within 6 s exceeded its windows by 7%. With 8,000 in 1 s, 48 windows were over.

**Cause.** The driver answered TLS handshakes before a cell knew of them, and they were debited afterwards.

**Fix.** The listener answers a WebSocket's ClientHello once the server's pool has room for it, and the simulator's does the same. The bytes
are only reserved, for 400 ms, so clients without a token take nothing from the media. Handshakes always get 40% of the floor, for failovers.
Page loads and programs other than browsers never wait. A reverse proxy's handshakes, and the kernel's answer to a SYN, cannot be paced.

**Test.** `TestOnlyTheHandshakesOfWebSocketsWaitForTheBudget` and `TestHandshakesOfABurstOfPagesKeepTheCap`. The latter now judges the windows
alone. Its run ends 1 s after the media starts, so its total is a case of [U11](u11-cap-during-joins.md).

**Cost.** 8,000 pages that arrive in 1 s at two idle servers are connected after 9 s instead of 3 s, and their admission starts 3 to 4 s
later.

**Agents and Firefox.** Pacing every client without `h2` [closed health checks](n-rescue2-paced-health-checks.md). An ALPN name for agents failed too:
net/http removes ALPN from a WebSocket's handshake. An attendee's agent now offers a set of key exchanges by which the server knows it. All handshakes of Firefox
are paced, and one that offers `h2` is answered after its timeout. `TestHandshakesOfABurstOfAgentsOnTCPKeepTheCap` and `TestHandshakeOfAnAttendeesAgentIsPaced` cover that.
[Paying for what earns](../decisions/paying-for-what-earns.md) has since replaced the 40% with a queue.

**Review (by a model).** The agent's list lacked ML-KEM, and also P-384, so it failed at a proxy that accepts only that curve. It now lacks only SecP384r1MLKEM1024.
Firefox's wait stays. It costs each new connection up to 15 s while the budget is spent, also a producer's. The server must answer before it sees the request, and exempting
those handshakes would let a burst of Firefox pages exceed the cap. A separate host name or port for attendees' WebSockets would end it.
