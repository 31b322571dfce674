# n-pages6: a distant direct viewer plays all audio late

**Found by** a tester (a model) of the pages.

**How it showed.** Behind 70 and 150 ms each way, a WHEP page sounded 107 and 180 ms after a nearby page, and counted as on time.

**Cause.** The server released audio at the full playout delay, and the path added to it.

**Fix.** The server releases it earlier by half of the least round trip of the ICE checks. What it lacks by then is skipped and
counted.

**Test.** `TestDistantViewerGetsItsAudioEarlyEnough`, `TestPathDelayIsReportedBeforeTheFirstFrame`. The tester's script: medians of 27
to 45 ms. One of its two intervals had a p90 of 335 ms, on an overloaded machine.

**Cost.** The backbone has that much less time. A viewer 300 ms from its server can miss all audio of a distant region, which it used
to hear late.
