# E3: direct viewers stayed behind "Connecting" after a pause of their server

**Found by** a tester (a model) of the previous round.

**Symptom.** Playback returned after 8 to 10 s, and stayed covered for most viewers.

**Cause.** The page waited for its connections' timeouts, and the late end of an old session reset the state of the new one.

**Fix.** Since 3e9d211 the page pings its server when media stops, and moves unless it answers in 1 s. Only the newest session changes the
state.

**Test.** `TestDirectViewerLeavesAPausedServerAndReturnsAfterAPauseOfAll`, `TestLateEndOfAnOldSessionLeavesTheNewOnePlaying`.

**Cost.** One ping each time that media stops.
