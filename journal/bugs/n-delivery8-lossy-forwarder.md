# n-delivery8: a speaker stayed on a forwarder whose path lost 40%

**Found by** a tester (a model) of live delivery.

**Symptom.** The path to the forwarder lost 40% of the speaker's packets, and those to two other servers none. Attendees played 64% of the main video.

**Cause.** `selectServers` compared only lag, draining and reachable regions. The window took the loss for a full uplink, and closed.

**Fix.** Each link measures the loss of its pings, which have the same size and timing on all paths. Among servers with the same score, one is
replaced if it loses 10 points more than three times another's share. That other link must use UDP and have 128 samples.
The tester's steps now play all main frames.

**Test.** `TestSpeakerLeavesAForwarderWithALossyPath` fails without the fix. `TestLossOnAllPathsChangesNoForwarder` covers loss on the speaker's own uplink.

**Cost.** No traffic. A speaker still keeps a path that loses under 10%, or only large packets.
