# n-review1: a restart during a latency spike replaced the region clock

**Found by** a tester (a model) of the timing fixes.

**How it showed.** Sibling links had a one-way delay of 150 ms for the first 0.7 s of a server's start, then 1 ms. In 12 of 12 restarts,
the region selected a new clock ID, and attendees lost up to 50 audio chunks each.

**Cause.** The server founded a timeline before its first round trip ended. The wait of n-steady2 covered only a server without a timeline,
so it adopted its siblings' one with an inaccurate offset. The next sample showed it over 30 ms off, and it founded a winning timeline.

**Fix.** In its first second, such a server discards its own timeline and waits too. In six restarts of real processes, three attendees
skipped no chunk, against 83 to 132 each without the fix.

**Test.** `TestInaccurateFirstSampleAfterTheCreationDelayKeepsTheRegionClock`.

**Cost.** With round trips above 60 ms, such a server has its siblings' timeline up to 0.7 s later. If it is ready already, it uses its own meanwhile.

**Still open.** The wait ends at 1 s of uptime. With 250 ms for the first 1.17 s, attendees still skipped 75 to 144 chunks in six restarts.
A longer wait would only move that limit, and delay every start on slow links. `TestInaccurateFirstSampleAfterTheAdoptionTimeoutKeepsTheRegionClock` is marked.
