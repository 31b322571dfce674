# n-record5: a laptop without UDP was reported as able to share

**Found by** a tester (a model) who checked a record of clients' requests.

**Symptom.** After a change of server, `attendees.csv` had `not_needed` for a laptop whose firewall drops all UDP.

**Cause.** A new member enters the site that holds most of its subnet, and the statistics took that as proof that it can share there.

**Fix.** It stays `udp_blocked` while it reports that its assigned peers are unreachable. The original steps passed in 4 of 4 runs.

**Test.** `TestMemberWithoutUDPThatReachesNobodyInItsSiteCannotShare`.

**Cost.** None.
