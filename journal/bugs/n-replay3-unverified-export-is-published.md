# n-replay3: a replay is published without an offline speaker's last media

**Found by** a tester (a model) of the clients.

**Symptom.** A speaker was offline for the last 10 s of 15. **Publish replay** gave attendees 5 s, without asking the producer. A publication 1 s after the end lacked an encoder's last second.

**Cause.** The builder accepted every export that was not known to be incomplete, also an unverified one.

**Fix.** Only a complete export is published without **Publish with gaps**. The builder repeats an unverified export until one has started 10 s after the first, since the seal and the last media follow the end.
A replay that is already published can still be built again from an unverified export.

**Test.** `TestReplayThatCanLackASpeakersMediaNeedsTheProducersAcceptance`.

**Cost.** A long meeting that is published directly after its end, or is unverified, is exported twice. A recording that can never be verified needs **Publish with gaps**.
