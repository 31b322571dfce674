# n-late2: the checker counts a repeated request for audio as a first one (open)

**Found by** the campaign: seed 1502610, one of two failures of seeds 1502000 to 1503999.

**How it showed.** A `rescue_priority` violation at 8.115 s, just after a server's outgoing packets had been dropped until 8.047 s.
`bench campaign --replay 1502610 --faults=2,3,8,9,10` shows it.

**Cause.** A trace shows that the server answered the first request, at 8.033 s, with all 20 manifests. It limited only the repeated one to the attendee's share.
The checker records requesters only for manifests that it has already seen, so it probably missed the first request.

**Fix.** None has been tried. The checker would have to keep recent requests, and apply them to manifests that it sees later.

**Test.** `TestRepeatedRequestAfterBlockedOutputIsNoPriorityViolation` is marked as intermittent, because any change of packet timing can hide it.
