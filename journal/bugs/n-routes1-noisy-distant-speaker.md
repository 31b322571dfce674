# n-routes1: a distant speaker with jitter or loss was dated too early

**Found by** a tester (a model) of the failover and clock fixes.

**How it showed.** With correct clocks and an uplink of 160 ms, a region 169 ms further played none of the audio at 8% loss, and as little as 1% under
50 ms of jitter. After a faster uplink route of 6 s, a speaker also stayed 66 ms early.

**Cause.** The second fix of F13 accepted a long path only by its constant least delay, and no longer let calendars confirm the midpoint.
Jitter and loss then counted as a standing queue. The fastest route so far always counted as symmetric.

**Fix.** On an uplink with 2 ms of jitter or 2% loss, calendars confirm a midpoint within 10 ms plus three times the jitter, at most 40 ms. Confirming on every
uplink was tried, and dated audio 113 ms late behind a lossless queue. If the calendars agree with the present route and the fastest one dates earlier, the present one counts
once its least delay is accepted, which takes up to 16 s.

**Test.** `TestDistantSpeakerWithJitterOrLossHasTrueCaptureTimes`, `TestCaptureOffsetRecoversAfterAFasterUplinkRoute`.

**Limit.** A lossy or jittery queue that is older than the connection, with a calendar ahead by half of it, gives the same samples as such a path. Its audio is
late by the calendar's error, as before the second fix of F13. `TestCalendarAheadByHalfOfAFullQueueDatesAudioLateByAtMostItsError` checks that bound.
Audio is also late if only the uplink's route lengthens, by twice the calendar's lead.

**No fix exists for the remainder.** A lossy path of 100 ms each way with a right calendar, and a full uplink queue of 200 ms with a calendar that is 100 ms ahead, give both ends
the same readings of both clocks. The right capture times differ by 100 ms. Taking the earlier one was tried: the marked test passed, and 7 of the 8 cases of
`TestDistantSpeakerWithJitterOrLossHasTrueCaptureTimes` were 141 to 158 ms early, which is this bug again. That needs no wrong clock and is commoner, so the calendar is believed.
