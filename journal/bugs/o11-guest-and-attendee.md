# O11, O12: a guest and their attendee were removed separately, and an expiry disconnected nobody

**Found by** a tester (a model) of text and the replay.

**Causes.** A loop copied an attendee's removal to the guest once a second, and nothing copied it the other way. Only a handshake checked a token's expiry.

**Fix.** The server that takes a removal first removes the person's other subjects, which it finds in the invitations. The requested entry follows those, so its completion implies theirs.
The loop remains for an invitation that this server lacks, as in a partition. Ingest machines close a guest's session at the expiry.

**Cost.** A removal of a guest takes two commands in turn. What a guest has not sent at the expiry is not recorded, and the export says so.

**Second fix.** If the server lacked the invitation, removing the guest's subject left the attendee. The loop now completes that direction too. It needs the fact that the first revocation was no return,
so the snapshot keeps it. An invitation that has ended is exempt, since 1203d532 logged a return as a removal.

**What remains.** If the server lacks the invitation, the other subject is removed up to 1 s after a server has both.

**Test.** `TestRemovalOfAGuestOrOfTheAttendeeRemovesBoth`, `TestGuestIsDisconnectedAtTheExpiry`, `TestRemovalOfAGuestByAServerWithoutTheInvitationReachesTheAttendee`.

**The expired guest** stayed listed, since no record held the expiry. The record of a token now has it and the invitation, and the loop returns such a guest to the audience. One whose token was issued before this change stays listed.
`TestInvitationOfAnExpiredGuestIsNotListed`.

**The sharing choice** of a guest from an agent's page stayed on that origin. It now travels with the guest's link, and the server's page stores it. They still return to that page, which can resend their spool
and works if the agent has stopped. `TestGuestFromAnAgentsPageKeepsTheirSharingChoice`.
