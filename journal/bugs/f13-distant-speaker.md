# F13: a distant speaker was dated too early

**Found by** two testers (models), of the live path and of storage.

**How it showed.** A speaker 160 ms from its servers was inaudible in a region 169 ms further, and about 130 ms early in the export.

**Cause.** The speaker took its whole round trip for a possible uplink queue, and dated its media early by all but 20 ms of the uncertainty.

**First fix, replaced.** The calendars of speaker and server confirmed the round trips' midpoint. A wrong calendar kept the bug, and one that
was ahead by about half of a standing queue made audio late.

**Fix.** The traffic that keeps a queue standing varies its delay or overflows it. An uplink whose least delay stays within 2 ms for 1 s, with
under 6% loss, counts as a long path. Calendars make a time earlier while the round trips allow their offset, and later only in the cases of n-routes1.

**Test.** `TestDistantSpeakerWithAWrongCalendarHasTrueCaptureTimes`, `TestNoCalendarDatesAudioLateBehindAFullQueue`, and the others of `calendars_test.go`.

**Cost.** A distant speaker is dated early for about 1 s after its program first connects.

**Limit.** With a wrong calendar, it stays early if its uplink has always lost 6% or more, and is early at times under jitter of tens of
milliseconds. A standing queue gives the same samples. `TestDistantSpeakerWithLossAndAWrongCalendarIsNeverDatedLate` bounds the error.

**What cannot be observed.** Delays of d+x up and d-x down with a calendar error e give the same timestamps as d both ways with a calendar
that is x further behind. No rule is right in both. Within the one-way delay the earlier time is taken, so a calendar that is behind by 45 ms
to about a round trip dates its speaker early. A calendar that is ahead or provably wrong is ignored, so a constant, lossless excess delay of the uplink
that is older than the connection then makes times late by half of it. The promise excludes such a path.

**No fix exists for the remainder.** Take a speaker whose calendar is a minute off. In one history its path has 150 ms each way and loses 8% upward. In the other it has 1 ms
each way, and a full uplink queue of 298 ms that drops the same packets. With a clock offset that differs by 149 ms, both ends read the same timestamps for any
packets that they send. The right capture times differ by 149 ms, so any rule is early in the first or late in the second. Early is the safe side: it skips audio.
Accepting a lossy floor was tried. The marked test passed, and `TestNoCalendarDatesAudioLateBehindAFullQueue` dated audio up to 100 ms late in 5 of 6 cases.
