# n-choice2: a rehearsal page ignored "servers only" from another server's page

**Found by** a tester (a model) of the client fixes, by reading the code.

**Symptom.** Where servers have no common domain, the rehearsal page of a person who had selected "servers only" connected to colleagues, who saw its address.

**Cause.** That page read only the browser's storage. The meeting page also asks the server.

**Fix.** It asks the server for the choice of its link's subject before it starts. A link that everybody shares names no person, and a browser
shares no storage between such domains, so no page can know the choice there.

**Test.** `TestRehearsalPageFollowsTheStoredSharingChoice`, after it clears the browser's storage.

**Cost.** One request per page, and one per second for a page with that choice, so that it follows a change.
