# n-text1: text in a partition

**Found by** a developer (a model), by reading.

**Symptom.** A retried invitation created two. A retried poll that is opened on both sides of a partition can count a voter twice. A cut-off server shows its own attendees the captions of a speaker who was just muted elsewhere.

**Invitation: fixed.** Its ID was random. It is now a digest of the question's ID and of the number of earlier invitations for that question, so both servers create the same one. A server that lacks an ended
invitation creates that one again, and its end wins. `TestInvitationThatIsRetriedOnAnotherServerExistsOnce`.

**Poll: open.** Each side draws its own vote key (O4), and two IDs of one person can be united only by somebody who knows the subject. A key that follows from the request was O4's leak. A key from a secret in the
text log would fail in the same way when the partition precedes the meeting, and was not built. `TestPersonWhoVotesOnBothCopiesOfARetriedPollCountsOnce` is marked.

**Captions: no fix exists** that keeps them in a partition. To the cut-off server, a history with the mute and one without it are the same, as they are for that speaker's audio. They are withheld once the command arrives (O8).
