# n-core1: an attendee on TCP never dialed the third server

**Found by** a tester (a model) of the live core and access.

**Symptom.** With a region's first two servers down, a new page or agent without UDP had not joined after 50 s. In the simulator, neither did one that
had an assignment and lost its connection.

**Cause.** The third dial was due after 5 s, when the connection also starts again. That start reset the rotation to the first server.

**Fix.** The attendee remembers the servers that it has dialed on TCP since its last session, and takes another as the backup until it has tried all.
The primary is not rotated, so that after an outage of the whole region a group still meets in one cell.

**Test.** `TestAttendeeOnTCPFindsTheRunningServers`, for new and returning attendees, with two and three stopped servers.

**Cost.** None. The join still takes 5 s more for each stopped server after the first, since the core does not learn of a refused connection.
