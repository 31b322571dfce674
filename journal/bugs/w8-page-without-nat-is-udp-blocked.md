# W8: a page without a NAT was classified as UDP-blocked

**Found by** a tester (a model) of the clients.

**Symptom.** A page without a NAT that has the camera permission said "A firewall blocks UDP", and did not share.

**Cause.** With that permission Chromium shows its host addresses, and omits a reflexive candidate that equals one. Discovery took the absence for blocked UDP, and a link never sent its description.

**Fix.** A gathering that completes within 3 s has had answers, since an unanswered one takes 5 s in pion and longer in browsers. Its host candidate of the servers' address family then is the observed address,
also for the links. The server still compares it with the address of the page's TCP connection.

**Cost.** None measured.

**What remains.** Such a page still counts as blocked if its gathering does not complete: while one of the servers that it asks is down, or if a second network interface reaches none. The browser reports an answer in no other way.

**Test.** `TestPageWithoutANATIsNotBlocked`, `TestGatheringThatEndsWithoutAnAnswerIsBlocked`.

`TestPageWithoutANATIsNotBlockedWhileAServerIsDown` is marked for what remains. Its gathering is synthetic, and equals that of a blocked page, so a fix needs more evidence, such as one gathering for each server.
