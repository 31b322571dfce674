# n-dating4: a restarted server with a slow uplink waited 30 to 43 s for the region clock

**Found by** a tester (a model) of the timing fixes. The fix of n-review1 caused it.

**Symptom.** With 100 ms of delay toward its siblings, a server was ready after 30.5 s, and with a growing delay after 42.7 s. A sibling's crash
meanwhile stopped saving for 22 s. The log advised `--force-start`, although the control log had caught up.

**Cause.** An offset on an asymmetric path had to be stable for 30 s, and each change restarted that wait. The warning was the same for every reason.

**Fix.** The whole wait has a timeout of 4 s. Only a server whose control log has not caught up advises `--force-start`.

**Test.** `TestUnconfirmedOffsetIsAdoptedAfterATimeout`. On real processes the two cases select their clock after 4.4 s and 4.7 s.

**Cost.** If an asymmetric latency spike outlasts that timeout, the region replaces its clock when the spike ends, and attendees lose audio as in n-review1.
The recording loses nothing, so the shorter wait is the safe side.
