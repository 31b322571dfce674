# J-11: a shared rehearsal link does not know "servers only"

**Found by** a review (by a model) of the journal.

**Symptom.** In Chromium, a person selected "servers only". With that browser's storage and cookie cleared, as on a server of another domain, the rehearsal page of a link with a shared subject allowed peers.

**Cause.** The choice is stored for an origin and for a subject, and that page has neither. See n-choice2.

**Open.** No page can know the choice there. A fix must ask each person before a rehearsal, which would end unattended rehearsals, or keep them off the mesh that a rehearsal tests. Neither was built.
Personal rehearsal links or a common domain avoid it.

**Test.** `TestSharedRehearsalLinkOfAnotherDomainKeepsTheChoiceOfServersOnly` is expected to fail.

**Not reproduced.** The speaker's page still leaves at its first tick after a sleep, so by its code it can send for 100 ms. This machine cannot be suspended, and no test is marked.
