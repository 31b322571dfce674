# F6: audio played late behind an asymmetric backbone

**Found by** a tester (a model) of the live path.

**How it showed.** One direction gained 320 ms, and the receiving servers restarted. Every audio frame played over 600 ms after capture.

**Cause.** A new process took its first round trips for symmetric, so capture times were 160 ms late.

**Fix.** Servers track each path's asymmetry, and a new process inherits it from the other end. For a path that no running server has seen
symmetric, heartbeats carry the calendar time. Where the calendars show times as over 20 ms late, and the round trips allow that, times are moved earlier.
All servers of both regions must show it, so one wrong calendar moves nothing.

**Test.** `TestCaptureTimesStayTrueThroughRestartsAfterARouteChange`, `TestBackboneThatIsAsymmetricFromTheStartHasTrueCaptureTimes`,
`TestNoCalendarDatesAudioLateOnASymmetricBackbone`, `TestWrongCalendarOfOneServerChangesNoCaptureTime`.

**Cost.** 5 to 8 bytes in each heartbeat. If all calendars of one region are ahead of all of another, by 20 ms to about their round trip, it dates
that region's media early by up to the one-way delay, and skips more of it.

**What cannot be observed.** Delays of d+x and d-x between synchronized calendars give the same timestamps as d both ways between calendars that differ by x.
The earlier time is taken, since it is late in neither. A path that was always asymmetric between wrong calendars remains late. Only dating all media
early by the whole one-way delay would cover it, which leaves a link of 169 ms about 140 ms for the mesh and one of 250 ms no audio.
