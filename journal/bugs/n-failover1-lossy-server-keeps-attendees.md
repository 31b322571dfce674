# n-failover1: attendees stayed on a server whose uplink lost their packets

**Found by** a tester (a model) of the live core and access.

**Symptom.** With 40% loss or a limit of 1 Mbit/s on their server's uplink, attendees lost 1 to 9 s of audio in 22 s. In the simulator they played 9
to 18% of the main video under the loss, and 63 to 71% of the audio under the limit, for as long as it lasted.

**Cause.** The server stayed available, so the table kept the group there, and an attendee that had failed over returned after its hold.

**Fix.** A server measures its loss toward its siblings. If the least is 15% or more, other regions lose too, and two siblings report much less, it
gives up its readiness until 5 s after that ends. It then counts as no such sibling for a minute, so loss that follows the attendees moves them only
once in that time in a region of three. Both simulations now play 100% from 15 s after the fault, on four seeds.

**Test.** `TestAttendeesLeaveAServerThatLosesPackets` and `TestAttendeesLeaveAServerWithANarrowUplink`. `TestServersStayReadyIfSeveralLosePackets` and
`TestOnlyOneServerWithdrawsIfLossFollowsTheAttendees` guard against needless moves.

**Cost.** It needs three running servers. Loss only on the path to the attendees is not detected. In a deployment of one region, a server whose
siblings both lose inbound packets takes that for its own loss.
