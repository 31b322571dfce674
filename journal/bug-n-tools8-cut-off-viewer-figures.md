# n-tools8: a direct viewer's outage was reported as 100% on time

**Found by** a tester (a model) of connectors and reports, as a lead.

**Symptom.** A WHEP viewer was cut off for 15 of 45 s, and received 65% of the audio. The report had 100%.

**Cause.** A server counted what it sent, and nothing between the end of one session and the next.

**Fix.** The gateway reports 3 s without RTCP or STUN. That time counts as missed once the session answers again, or the same person
starts another on that server within 2 minutes. Counting it at once would charge every killed player and suspended laptop.
A first version without the second case still gave 100%, since a silent session ends after 8 s. The report now has 67%.

**Tests.** `TestSilenceOfAViewerCountsAsMissedOnceItAnswers`, `TestViewerIsSilentFromTheThirdCheckWithoutAPacket`.

**Cost.** One read of ICE statistics for each viewer and second.

**Limits.** The first 3 s of an outage, loss on the way to a viewer that still answers, and the outage of a viewer that returns to another server are not counted.

**Open.** A page reconnects to the next server of its list, so the last case is common. Counting every silence was rejected above. The new server
would have to tell the old one, and no message for that was built. `TestSilenceOfAViewerCountsAsMissedOnceItReturnsToAnotherServer` is expected to fail.
