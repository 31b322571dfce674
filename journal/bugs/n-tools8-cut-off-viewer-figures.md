# n-tools8: a direct viewer's outage was reported as 100% on time

**Found by** a tester (a model) of connectors and reports, as a lead.

**Symptom.** A WHEP viewer was cut off for 15 of 45 s, and received 65% of the audio. The report had 100%.

**Cause.** A server counted what it sent, and nothing between the end of one session and the next.

**Fix.** The gateway reports 3 s without RTCP or STUN. That time counts as missed once the session answers again, or the same person
starts another on that server within 2 minutes. Counting it at once would charge every killed player and suspended laptop.
A first version without the second case still gave 100%, since a silent session ends after 8 s. The report now has 67%.

A page usually returns to another server, so it sends `outage_ms` with its next offer, and that server counts the time as missed. A page that heard 65% was
reported with 58%, since the first 3 s of each session are not counted. Audio that receiver reports name as lost is deducted: 20% loss gave 81%.

**Tests.** `TestSilenceOfAViewerCountsAsMissedOnceItAnswers`, `TestViewerIsSilentFromTheThirdCheckWithoutAPacket`,
`TestOutageAndLossThatAViewerReportsCountAsMissed`, `TestAudioLossExcludesSkippedSequenceNumbers`.

**Cost.** One read of ICE statistics for each viewer and second. Time in which the previous server had no media can count as missed twice.

**Second fix.** Lost video, discarded audio and another player's outage leave no evidence on a server, so no deduction could make these figures true. WHEP viewers, also
those of an agent, now have their own shares, named as sent, and are no part of the on-time shares. Stored counts are a JSON array, so earlier reports open
unchanged. The metrics keep the sum of both, so that their alert covers everybody. `TestWHEPViewersOfAServerAndOfAnAgentCountAsSentAndNotAsPlayed` tests it.
