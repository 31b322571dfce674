# n-admin2: `erase` left a person in the reports of rehearsals

**Found by** a tester (a model) of access and the operator's tools.

**Symptom.** After a rehearsal with personal links, `erase` exited with 0, and the report still had the person's name or address.

**Cause.** A rehearsal page's record had the tab's random ID as its subject, and the link's holder only as its name. An erasure matches subjects.

**Fix.** The subject is now the link's, followed by the tab's ID, and an erasure matches the first part. A record that has only the ID is matched by its name,
which is the address unless the link had a name.

**Test.** `TestErasureFindsThePagesOfARehearsalLink`, and the end of `TestPagesOfARehearsalLinkSupplyEachOtherAndEnterItsReport` on real servers.

**Cost.** A rehearsal's report has the address beside the name, as a meeting's does.
