# n-region2: an agent that joined while its region was lost waited about 20 s

**Found by** reading, as a remainder of the fallback region's design and of [X4](x4-home-servers-unreachable.md).

**Cause.** A silent server looks like a queue of TLS handshakes, in which an attendee keeps its position for 15 s. A page is told of the loss with its configuration, and an agent was not.

**Fix.** Unless its deployment has just come from its own region, an agent with a fallback region pings its own servers by HTTP for up to 2 s. If none answers and one of the
fallback region does, it starts there. A wrong verdict costs one move, since both the fallback region and the attendee start the return.

**The same search had another mistake.** An agent without a region asks several servers, and took the first answer. The 409 or 503 of a server that ran another meeting counted as
"the subnet map assigns none", so the agent joined that server's region. Such an answer now counts only if no server gives another.

**Tests.** `TestAgentStartsInTheFallbackRegionWhileItsOwnDropsAllPackets` and `TestAgentPrefersItsAssignedRegionToANearerServerThatCannotTellIt`.

**Cost.** One HTTP request for each agent whose link names a server of another region, if its own has a fallback region.
