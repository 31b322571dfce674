# n-rescue3: one attendee's own link marked healthy servers as lossy

**Found by** a tester (a model) of the routing and mesh fixes.

**Symptom.** An agent lost 20% of its packets over 500 bytes, from every host. Its server logged a lossy path, and everybody moved, in 3 of 3 runs.

**Cause.** The fix of n-failover2 compared the primary's large media packets with the backup's small `Status` packets.

**Fix.** On UDP, the primary must also have left 4 of the last 32 sampled pings unanswered. Once half of the backup's answers are in,
the attendee pings the primary five times a second until that holds. In the tester's steps nobody now moves.

**Test.** `TestLossOfLargePacketsOnTheAttendeesLinkMovesNoGroup`.

**Cost.** Those pings, and a later move where the loss is near 15%. Attendees on UDP stay on a server whose path loses only large packets.
`TestAttendeesLeaveAServerThatLosesOnlyLargePackets` shows that with a loss of 80%, and is expected to fail. With 40%, playout is complete.

**What was tried for the remainder.** A prototype also accepted 20 large packets without a loss from peers or the backup as proof of a healthy link. It passed the marked test with 2 to 16 attendees,
but failed on two of three seeds with one attendee. It also brought the false verdict back, since a policer or a shallow queue passes a peer's packets between a server's bursts. With six attendees
behind narrow or policed links, a healthy server gave up its group in 4 of 10 simulated runs. Without the prototype that happens in 1 of 10, behind 2 Mbit/s with a queue of 10 ms.
