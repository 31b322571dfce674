# U2: an attendee of the firewalled office has no video

**Found by** `TestFirewalledOfficeWithPeeringOffDoesNotShare`, once, in CI.

**How it showed.** One of four attendees played no main video for 60 s. Its whole log was
`fetch deployment: Get ".../deployment.yaml": EOF`. It had exited before it joined, and was not starved.
72 runs, 12 at a time at a load average of 350, did not repeat it.

**Cause.** The test's network. The router's bridge had no MAC address of its own, so Linux gave it the lowest of its
ports, and the test adds ports while earlier attendees start. After such a change, a host whose ARP entry has the old
address reaches nothing: over 12 s in an experiment with chosen addresses. If that begins between the TCP handshake and
the request, the server's 10 s for a request's header race with the agent's 10 s for the deployment. With the request
dropped by nftables, 24 of 40 agents printed that same line, and 16 `context deadline exceeded`. The failed run's
addresses were not kept, so the cause is inferred from these two experiments.

Wrong guesses: a panic in the handler, an eviction by `connlimit` (it sends a reset), and a descriptor closed twice.

**Fix.** The bridges of `systemtest` and `browsertest` have a fixed address. The test's limits are unchanged, and so is
the relay: an agent that reaches no server for 10 s at its start says so and exits with 1.

**Test.** `TestNewPortKeepsTheGatewaysMACAddress`.

**Cost.** None.
