# n-routes4: a failover to a withdrawn server lost seconds of audio

**Found by** a tester (a model) of the failover and clock fixes.

**How it showed.** One of three servers had withdrawn for 22% loss. Its siblings were killed 7 s apart, and an agent on TCP lost 2.2 to 2.7 s of audio.

**Cause.** A withdrawal for loss needs two running siblings, but its hold lasted 5 s beyond the first failure. The server ignored handshakes meanwhile.
An attendee dials the servers in turn, for 4 s each on TCP, so it could be without a backup at the second failure.

**Fix.** That hold ends once fewer than two siblings have sent a heartbeat within 0.5 s. The agent now loses at most 0.1 s (three runs).

**Test.** `TestLossyServerIsReadySoonAfterASiblingFails`.

**Cost.** The lossy server admits attendees 4.5 s sooner after a sibling's failure.

**Still open.** A withdrawn server is nobody's backup, so attendees lose audio if its last sibling fails while it is still withdrawn.
Undoing the withdrawal would be worse: a congested server's attendees played 1% of the audio. `TestAttendeesKeepTheAudioIfAWithdrawnServerIsTheLastOne` is marked.
