# A23: `start_live` on one server aired a backstage speaker

**Found by** a tester (a model) of access and commands.

**Symptom.** The console showed waiting and backstage, while viewers heard the speaker.

**Cause.** Each server evaluated the shared log with its own value. At 3e9d211 the case aired nothing, but the servers still disagreed, and a whole
region with the value went live alone.

**Fix.** Heartbeats carry the value. A starting server takes that of the running ones, and servers that start together are live only if all say so.
Refusing to start was rejected, since one wrong file would then block a region.

**Test.** `TestStartLiveOnSomeServersAirsNobody`, `TestRestartedServerTakesStartLiveFromTheRunningOnes` and
`TestRegionsThatStartedApartAgreeOnWaiting`.

**Cost.** A rolling restart no longer changes the value. A region that started live behind a partition returns to waiting if the others wait.
