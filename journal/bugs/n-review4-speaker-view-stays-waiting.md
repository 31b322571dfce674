# n-review4: the view of a speaker on air stayed in the phase "waiting"

**Found by** a tester (a model) of the timing fixes, once. It did not repeat in 72 trials on real processes.

**How it showed.** After `go_live`, a speaker's `/api/state` had `view.phase: waiting` for 27 s while an attendee played that speaker.

**Cause.** The forwarder sent the replica's current digest with the view of its cached snapshot. After a disk write commits an entry, that snapshot
is stale until the next tick, for up to 10 ms. A ping in that interval got the old view under the new digest, which lasted until the next command.

**Fix.** The digest and the view both come from the replica.

**Test.** `TestSpeakerViewBecomesLiveAtAnyPingTiming`. Without the fix, 5 of its 30 timings fail.

**Cost.** None.
