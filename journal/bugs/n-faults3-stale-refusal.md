# n-faults3: a server that missed a start made an on-air speaker exit

**Found by** a tester (a model) of the record under random faults.

**Symptom.** A server was down at `meeting start`, or had an empty disk. When it returned while the speaker reached no other server, the speaker's
program exited with "token is for meeting", in 7 of 7 runs.

**Cause.** The server opened the earlier meeting from its disk, and refused tokens of other meetings before it had caught up. One refusal ends a speaker without a forwarder.

**Fix.** A server refuses such a token only while it is synchronized with all siblings but one, and with at least one other server if there is any.
Otherwise it ignores the dial. That also covers a running server that is partitioned.

**Test.** `TestServerThatCanHaveMissedAStartRefusesNoSpeakerOfAnotherMeeting`. On real processes, the speaker is heard again in all three variants.

**Cost.** A speaker of an earlier meeting keeps dialing until the servers are synchronized.
