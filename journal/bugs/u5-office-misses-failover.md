# U5: An office waited 4 s for a failed server

**Found by:** The scenario `peak-faults`.

**Symptom.** When a server and the best uploaders failed together, audio fell to 92%, with a gap of 6.3 s.

**Cause.** A member that hears its server's manifests over the LAN waits 4 s longer before a failover. It judged that by
`Coverage.NewestEnd`, which expiry also advances, so the condition always held.

**Fix.** The allowance applies only while the supplier on the LAN answers. With those two faults among 2,400 attendees, the longest gap went
from 6.2 s to none. The full scenario was not run again.

**Test.** `TestOfficeFailsOverWhenItsServerAndItsRelaysFailTogether`, which had a gap of 6.26 s.

**Cost.** None measured.
