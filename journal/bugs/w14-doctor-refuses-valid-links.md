# W14: `doctor` failed the links of a relay, a guest and a replay

**Found by** a tester (a model) of the operator's tools.

**Cause.** It verified every token with the authority's keys, asked `/api/meeting` about it, and took any ended meeting as a refusal.

**Fix.** It selects a guest's keys as the servers do, asks about a relay's link at the endpoint that relays poll, and accepts an ended meeting that has a replay. It costs nothing.

**Test.** `TestLinksOfARelayAndOfAGuestPass`, and two rows of `TestTheServerJudgesALinksMeetingAndRevocation`.
