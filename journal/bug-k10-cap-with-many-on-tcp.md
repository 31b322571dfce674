# K10: The whole meeting exceeded 25% with many on TCP

**Found by:** A tester (a model), in the simulator.

**Symptom.** `audio-on-tcp` had 35% egress, and 32.7% on 3e9d211. `late-audience` had 25.9%, and 23.8% there. `all-on-tcp` had 2.7% of its
audio.

**Cause.** In `audio-on-tcp`, feeds on TCP took the allowance that is kept for seeds, and the least limit of a region counted waiting
attendees. Feeds and video seeds also displaced each other, at up to 700 kB/s of directives.

**Open. What was tried.** `audio-on-tcp` is fixed, at 22.7%: that allowance is now only for seeds, and the least limit falls to half under a
debt. The rest has no fix. Audio on TCP costs 1.75 times its payload, so 25% of an audio-only meeting pays for a seventh of its audience at
most. With everybody on TCP the ratio is at least 175% unless nobody is served. `all-on-tcp` keeps its windows and serves 23% of the audio,
to the earliest arrivals; a quarter of them wait for some seconds after two speakers overlap.

`late-audience` has 23.8% on its own seed, and 26.1% on seed 81001. That was 25.4% before the changes of U7 to U9 and K12. Its 402 s with 30
attendees spend the floor at over 40% of their delivery, which the last 18 s do not always make up for. No fix was tried.

**Test.** `TestMeetingOfAudioWithHalfOnTCPKeepsTheCap` and `TestCapServesAStableSetUntilAnOperatorRaisesIt`. The `audio_stall` that
`audio-on-tcp` still reports is of the kind of [U7](bug-u7-floor-carries-less-audio.md).

**Cost.** In `audio-on-tcp`, attendees on TCP have 5% of their audio instead of 10%, and nobody has the picture.
