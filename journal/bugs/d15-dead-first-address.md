# D15: a name's dead first address stops the agent

**Found by** a tester (a model) of the previous round.

**How it showed.** The agent exited after 10 s.

**Cause.** The first address got the whole timeout.

**Fix.** Connections are raced at 250 ms, and the request is repeated on another address after 2 s. See `http-limits.md`.

**Test.** `TestAgentUsesTheNextAddressOfALinksName`. The case passes.

**Cost.** More connections to a slow name.
