# n-guest1: a stored speaker ID can equal a guest's

**Found by** a review (by a model) of [speaker IDs](../decisions/speaker-ids.md).

**Symptom.** In the simulated cluster, a listed speaker with ID 3072 superseded a guest with that ID. Stage states belong to subjects, so neither takes the other's.

**Cause.** An earlier `token` counted up to 4095. It takes a `speakers.csv` with over 3,071 speakers, or an edited one, and then 1 invitation in 1,024 for each such speaker who has not joined.

**Open.** These fixes were rejected by reading. A server has `speakers.csv` only with sign-in, so it cannot skip the IDs in general. Such a file has no free ID to renumber to.
Refusing the later of the two would keep a listed speaker out of the meeting. Removing the file between meetings starts the IDs at 1 again.

**Test.** `TestListedSpeakerWithAGuestsIDLeavesTheGuestConnected` is expected to fail.
