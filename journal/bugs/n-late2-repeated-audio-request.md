# n-late2: the checker counted a repeated request for audio as a first one

**Found by** the campaign: seed 1502610, one of two failures of seeds 1502000 to 1503999.

**How it showed.** A `rescue_priority` violation at 8.115 s, just after a server's outgoing packets had been dropped until 8.047 s.
`bench campaign --replay 1502610 --faults=2,3,8,9,10` shows it.

**Cause.** The server had answered the first request, at 8.031 s, and limited only the repeated one, as it may. The checker was wrong:
at the end of every outage it forgot the server's manifests and who had requested them, although only a restart makes the server forget them.

**Fix.** The checker forgets them only at a restart. It now also judges first requests for audio that the server held during other outages.

**Test.** `TestRescuePriority/second_request_ignored_after_an_outage`, and the seed in `TestRepeatedRequestAfterBlockedOutputIsNoPriorityViolation`.

**Cost.** None.
