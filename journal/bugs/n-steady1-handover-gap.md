# n-steady1: a move to another server lost audio

**Found by** `TestServersAreAddedRetiredAndRekeyedDuringAMeeting` and `TestReplacingAllKeysInOneReloadCostsNoAudio`, once they told stalls from losses (n-tests1).

**Symptom.** In 4 of 51 runs on a busy machine, an attendee never got 1 to 3 audio chunks from the moment at which it left a draining server.

**Cause.** An attendee resumes at the new server 2 ms before the end of its last manifest. If the old server lagged by more than that,
it had not yet listed chunks that the new one had listed earlier. The manifests covered all times, so nothing was requested.

**Fix.** After a change of server, a gap in a stream's counters without a gap in the coverage makes the attendee request the new server's
earlier manifests. It forwards them like any other.

**Test.** `TestAttendeesLeaveALaggingServerWithoutAGap`. With a lag of 45 ms, attendees lost 2 audio chunks and up to 9 of main video.

**Cost.** A request and a few manifests, only after such a gap.

**Limit.** Only a manifest from the server causes the request, so that a whole subtree does not ask at once. A change between two
peers that carry different servers' manifests still has the margin of 2 ms.
