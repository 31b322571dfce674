# n-live4: a failover to a formerly lossy server lost audio

**Found by** a tester (a model) of the fixes to live media.

**How it showed.** A server dropped 40% of its packets for 8 s and recovered. When its last sibling crashed, its viewers lost about 0.9 s of remote audio.

**Cause.** Since the fix of F15, the reports of a server weigh little until 15 s after its loss. The crashed sibling's last report of itself
outweighed them, so it got all first copies until the sender's own timeout. As the only receiver, it also got all audio parity.

**Fix.** A lossy server's report of a failure counts once its loss has ended, or once the failed server's heartbeat is overdue at the sender too.
While a region has one receiver, the server that is avoided for its loss gets the audio parity too, from which it restores each chunk.

**Test.** `TestFormerlyLossyReceiverReplacesAFailedSibling`, `TestFailoverToAFormerlyLossyReceiverLosesNoAudio`. 24 to 26 audio frames were late
or lost without the fix, 6 or 7 with its first part, and none are with both.

**Cost.** Audio parity is sent twice in that state, within the budget. A survivor that still loses packets also loses that parity.
A false report that coincides with a lost heartbeat can send first copies to the lossy server until the next heartbeat.
