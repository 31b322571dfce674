# n-review1: a restart during a latency spike replaced the region clock

**Found by** a tester (a model) of the timing fixes.

**How it showed.** Sibling links had a one-way delay of 150 ms for the first 0.7 s of a server's start, then 1 ms. In 12 of 12 restarts,
the region selected a new clock ID, and attendees lost up to 50 audio chunks each.

**Cause.** The server founded a timeline before its first round trip ended. The wait of n-steady2 covered only a server without a timeline,
so it adopted its siblings' one with an inaccurate offset. The next sample showed it over 30 ms off, and it founded a winning timeline.

**First fix, replaced.** Such a server waited too, until 1 s of uptime. With 250 ms for the first 1.17 s, attendees still lost audio.

**Fix.** The wrong offset came from the round trips that span the end of the spike, whenever that is. So an offset with an error bound above 2 ms is adopted
only after it has been stable: for 0.1 s, for 1 s above 30 ms, and for 30 s if the calendars then show the path as asymmetric. A starting server
is not ready meanwhile. In six restarts of real processes at 250 ms, three attendees lost no audio in a restart, against 116 to 145 chunks each before.

**Test.** `TestRestartDuringALatencySpikeKeepsTheRegionClock`, of whose 60 cases 29 failed, and those of `adoption_test.go`.

**Cost.** On such links, a start and the end of a partition take that much longer.

**Limit.** A steady excess delay of over 60 ms in one direction gives the same timestamps as a symmetric link with a wrong calendar. If it outlasts the
wait, the region still replaces its clock when it ends. Stepping only that server's clock instead would make its attendees play late.

The wait of 30 s was later limited to 4 s; see n-dating4.

**Fix of the remainder.** The offset cannot be measured, but its error bound can be recorded. A server announces the bound with which it adopted, ranks after all
accurate siblings, and slews through that error at 5 ms a second instead of founding a timeline. Its clock is off by half the excess delay while that lasts, as before.
`TestRestartDuringALastingOneWayDelayKeepsTheRegionClock` covers it. Attendees' audio during the slew was not measured.
