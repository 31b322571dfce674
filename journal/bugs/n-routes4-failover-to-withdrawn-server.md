# n-routes4: a failover to a withdrawn server lost seconds of audio

**Found by** a tester (a model) of the failover and clock fixes.

**How it showed.** One of three servers had withdrawn for 22% loss. Its siblings were killed 7 s apart, and an agent on TCP lost 2.2 to 2.7 s of audio.

**Cause.** A withdrawn server ignored handshakes, so it was nobody's backup. Attendees dialed it and the dead server in turn, for 4 s each on TCP,
even while their primary was failing. A withdrawal for loss also outlasted the failure of a sibling by 5 s.

**Fix.** That hold ends once fewer than two siblings run. A congested server accepts sessions and reports the health `Congested`, so attendees keep it as a last
backup and leave it for any better one. It does so until 1 s after its hold, because its last sibling's failure makes it seem cut off for 0.4 s. While the primary
is suspect, a dial to an unassigned server that has failed before yields to the next after four round trips.

Over 20 simulated seeds, the region played 87% to 99% of the audio from 1 s after the crash, and now plays 100% in each. An intermediate version reached 100% in 18 seeds, and in 11 without
the shorter dial. Undoing the withdrawal would be worse: a congested server's attendees played 1% of the audio. One run of the tester's steps has no gap.

**Tests.** `TestLossyServerIsReadySoonAfterASiblingFails` and `TestAttendeesKeepTheAudioIfAWithdrawnServerIsTheLastOne`.

**Cost.** Relay protocol 5. A new attendee on TCP may join the congested server first, and then moves.
