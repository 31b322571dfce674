# n-text7: after a second sign-in, an asker did not see their invitation

**Found by** a tester (a model) of the clients.

**Symptom.** A person asked, voted, closed the tab and signed in again in the same browser. The producer's invitation never appeared, and the poll showed no receipt.

**Cause.** The page stored its submissions under a part of the token's signature, and each sign-in issues another token.

**Fix.** `/api/meeting` has a digest of the meeting and the subject, which names the stored submissions. Those that an earlier release stored for the same link are still read.

**Cost.** Whoever can read a browser's storage can test a guess of whose submissions it holds.

**Test.** `TestSecondLinkOfAnAskerShowsTheirInvitationAndAnotherPersonsDoesNot`.
