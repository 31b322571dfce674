# W2: An earlier vote or publication outranked a later, confirmed one

**Found by:** testers (models) of the record of clients' requests, and of text and the replay.

**Symptom.** Across a partition, three votes beat a later one from a second device, and two decisions undid a later dismissal. A huge `revision` overflowed, after which dismissals did nothing.

**Cause.** Revisions of different senders were compared with each other.

**Fix.** A revision orders only the votes of one `client_id`, and time orders the rest. A publication lists the restrictions that it has seen, and lifts only those. Revisions saturate. A server that has just been paused refuses the requests that only its clock would order, since they can be old. Stored records keep their earlier order.

**Test.** `TestLastVoteCountsAcrossAPartitionAndADelayedOneOfTheSameClientDoesNot`, `TestDismissalEndsOnlyByAPublicationWhoseProducerHadSeenIt` and `TestHugeRevisionBlocksNoLaterDecision`.

**Cost.** Votes of two devices across a partition need synchronized clocks. Decisions, and votes without `client_id`, get 503 for about a second after a pause of 1 s or more. Refusing after any stall of 300 ms failed `TestPhoneFitsItsControlsAndAnswersPollInFullScreen` under load, and no page gives up that soon.

**Rejected.** Time alone: a delayed request would override its sender's next one. A hash of each decision as its identity: the unconfirmed first copy of a retried dismissal would undo a later publication.
