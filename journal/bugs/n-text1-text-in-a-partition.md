# n-text1: text in a partition

**Found by** a developer (a model), by reading.

**Symptom.** A retried invitation created two. A retried poll that is opened on both sides of a partition can count a voter twice. A cut-off server shows its own attendees the captions of a speaker who was just muted elsewhere.

**Invitation: fixed.** Its ID was random. It is now a digest of the question's ID and of the number of earlier invitations for that question, so both servers create the same one. A server that lacks an ended
invitation creates that one again, and its end wins. `TestInvitationThatIsRetriedOnAnotherServerExistsOnce`.

**Poll: fixed, unless the partition outlasts the meeting.** Each side draws its own vote key (O4), and a MAC cannot be converted from one key to another. A key that follows from the request was O4's leak.
A vote now also has a digest of its subject, encrypted under its key. Whoever has both keys finds the equal ones, and a server then adds a record that links the two IDs, which still works once the keys are gone.
Like the MAC, it tells nothing without the key. `TestPersonWhoVotesOnBothCopiesOfARetriedPollCountsOnce` and `TestVoterOnSeveralCopiesOfAPollCountsOnceAlsoWithoutTheVoteKeys`.

**Cost.** A vote has 16 bytes more, and the protocol version is 10. Stored votes stay readable.

**What remains.** A server destroys its keys at the meeting's end (TX8). If no server had both by then, nothing links the votes, and anything that could would also let a disk from after the end test a vote.
`TestVoterOnBothCopiesOfAPollCountsOnceIfThePartitionOutlastsTheMeeting` is marked.

**Captions: no fix exists** that keeps them in a partition. To the cut-off server, a history with the mute and one without it are the same, as they are for that speaker's audio. They are withheld once the command arrives (O8).
