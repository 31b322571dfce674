# W8: a page without a NAT was classified as UDP-blocked

**Found by** a tester (a model) of the clients.

**Symptom.** A page without a NAT that has the camera permission said "A firewall blocks UDP", and did not share.

**Cause.** With that permission Chromium shows its host addresses, and omits a reflexive candidate that equals one. Discovery took the absence for blocked UDP, and a link never sent its description.

**Fix.** A gathering that completes within 3 s has had answers, since an unanswered one takes 5 s in pion and longer in browsers. Its host candidate of the servers' address family then is the observed address,
also for the links. The server still compares it with the address of the page's TCP connection.

**Cost.** None measured.

**A server that is down** keeps the gathering from completing. After 10 s without an answer, a page whose address is visible now asks each server alone for 3 s. If such a probe shows a NAT, it asks all again.
So it shares after 10 to 16 s. `TestPageWithoutANATIsNotBlockedWhileAServerIsDown` replaces a test whose single gathering equalled that of a blocked page.

**What remains.** A second network interface that reaches no server keeps every gathering from completing, and a page cannot select interfaces. In an experiment with two interfaces, Chromium's candidates and statistics
were the same for both. Only `icecandidateerror` named the silent one, by its port, after 39.9 s. Discovery first waits that long at its third attempt, about 90 s after the join,
so a fix on that event would leave the wrong message until then. It was not built.

**Test.** `TestPageWithoutANATIsNotBlocked`, `TestGatheringThatEndsWithoutAnAnswerIsBlocked`.

`TestPageWithoutANATIsNotBlockedByAnInterfaceThatReachesNoServer` is marked for what remains. Its gathering is synthetic.
