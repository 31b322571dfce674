# W6: earlier screen returns

**Found by** a tester (a model) of the core.

**Symptom.** If two speakers shared screens, a region that restarted or was partitioned stayed on the earlier screen, and so could the programme.

**Cause.** A server dated a presentation by the first chunk that it saw of it (`layout/presentation.go`).

**Fix.** The speaker's ping has the age of its presentation, and the forwarder repeats it to all servers in the presence message. Gossip between servers would not outlast a restart of all of them.
The report has a number, so that a presentation that ended and began again during a partition is dated anew.

**Cost.** Four presence messages a second to each region for each presenter. The ping and the presence message change. Two shares that begin within 1 s still have no order.

**Test.** `TestRestartedServerShowsTheLaterScreen` moved from the layout to package `ingest`, since the fact now comes from a speaker. `TestRegionsAgreeOnTheLaterScreenAfterAPartition`.
