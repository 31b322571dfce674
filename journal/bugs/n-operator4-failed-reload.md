# n-operator4: a failed reload turned peering back on

**Found by** a tester (a model) of the operator's tools.

**Symptom.** After a reload with a wrong listen address, attendees of a site with `peering` off shared again.

**Cause.** The server returned to the configuration of its last opening, without the subnet maps that it had loaded since.

**Fix.** It keeps the latest subnet map.

**Test.** `TestFailedReloadKeepsTheLatestSubnetMap`.

**Cost.** None.
