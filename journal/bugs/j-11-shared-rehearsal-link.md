# J-11: a shared rehearsal link does not know "servers only"

**Found by** a review (by a model) of the journal.

**Symptom.** In Chromium, a person selected "servers only". With that browser's storage and cookie cleared, as on a server of another domain, the rehearsal page of a link with a shared subject allowed peers.

**Cause.** The choice is stored for an origin and for a subject, and that page has neither. See n-choice2.

**Open.** No page can know the choice there. A fix must ask each person before a rehearsal, which would end unattended rehearsals, or keep them off the mesh that a rehearsal tests. Neither was built.
Personal rehearsal links or a common domain avoid it.

**Test.** `TestSharedRehearsalLinkOfAnotherDomainKeepsTheChoiceOfServersOnly` is expected to fail.

**After a sleep,** the speaker's page leaves at its first timer, and sends until then. The agent's page cannot do better, since the browser sends its tracks without any script.
The agent and the page's worker could drop those frames, but only a real suspend shows in which order their clocks and queues resume, and this machine cannot be suspended. That was not built.
`TestSpeakerPageSendsNothingBetweenASleepAndItsNextTimer` is marked. It imitates the sleep.
