# K10: The whole meeting exceeded 25% with many on TCP

**Found by:** A tester (a model), in the simulator.

**Symptom.** `audio-on-tcp` had 35% egress and `late-audience` 25.9%. `all-on-tcp` had 2.7% of its audio.

**Cause.** In `audio-on-tcp`, feeds on TCP took the allowance that is kept for seeds, and the least limit of a region counted waiting
attendees. Feeds and video seeds also displaced each other, at up to 700 kB/s of directives.

**Fix.** That allowance is now only for seeds, and the least limit falls to half under a debt. `audio-on-tcp` has 22.7%, and the
`audio_stall` that [U7](u7-floor-carries-less-audio.md) proves unavoidable. With everybody on TCP, egress is over 100% unless nobody is
served. `all-on-tcp` keeps its windows and serves 23% of the audio, to the earliest arrivals.

`late-audience` still had 26.1% on seed 81001. A relay in a cell of five booked its whole upload for 24 children of one stripe, so other
stripes came from the server. It now releases the quota that its cell cannot fill. Regions that need two copies send 45% instead of 54%.
Its own seed and 81001 to 81003 now have 22.9%, 24.6%, 24.9% and 25.3%, and the last still fails. It had 28.4%. Each of its six regions has an
attendee whom no peer reaches, and those two copies are 1,266 of the 1,283 MB sent before the joins.

**Open: no fix covers every late audience.**
Compare two meetings that are equal for a time T, in which n attendees need c copies, with
c > n/4. In one, nobody else joins, so the floor applies and all are due full video. In the other, 1,000 join for the last t seconds. No relay
can tell them apart before T. Even at no cost for the 1,000, the second ends at cT / (nT + 1,000t), which is over 25% from
T = 250t / (c - n/4) on. Cheaper copies only raise that T. The relay takes the side of the small meeting's media.

**Test.** `TestMeetingOfAudioWithHalfOnTCPKeepsTheCap`, `TestSmallRegionTakesOnlyTheCopiesThatItNeeds` and `TestCapServesAStableSetUntilAnOperatorRaisesIt`.
`TestLongSmallMeetingWithALateAudienceKeepsItsWindowsAndItsVideo` has c = n = 4, t = 8 s and T = 712 s. The manual states its total as a condition of the promise.

**Cost.** In `audio-on-tcp`, attendees on TCP have 5% of their audio instead of 10%, and nobody has the picture.
