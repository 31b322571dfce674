# Good sessions in the producer's report

A mean of 99.5% can be one office with a poor meeting. The testbed's `good_session_share` counts people instead, and the report now has it for the meeting, each region and each site.

**Choice.** Each person's stored record has what they were owed and what they missed. The verdict is made when the report is built, so a session that spans servers and devices is judged once.

| Option | Why not |
| --- | --- |
| Each cell counts its good sessions | A failover would make two sessions of one, and a short one is poor after one missed second. |
| The cell hands over each device's growth | The console also lists attendees between its samples, and would take it. |
| Judge only those who report | A page that waits and never plays would count and a WHEP viewer that plays would not. Viewers are judged by what they were sent. |

**The start.** A server does not know when an attendee's core started. Reports begin 2 to 3 s after that, so the start counts as late if 50 chunks of audio were missed up to the first that played.
That is more lenient than the checker by up to 2 s, and it does not see a wait for the first connection.

**Evidence.** In the simulated faults of `TestConsoleAgreesWithTheCheckerUnderFaults`, the report and the checker gave the same share in each region: 0, 0.5 or 1. None of those has a late start, which only a unit test covers.
A record grows by about 50 bytes. Stored reports of earlier releases have no such figure, and show none.
