# n-live3: a direct viewer gets no audio behind a slow uplink, and late audio after a route change

**Found by** a tester (a model) of the fixes to live media. The fix of n-pages6 caused the first part.

**How it showed.** With 700 ms of delay on its uplink, a viewer got none of another region's audio. After its route changed from
10 to 150 ms each way, all audio arrived over 600 ms old.

**Cause.** Half of the round trip lowered the age at which audio is skipped, without a lower limit. The round trip was measured only
while connecting, since consent checks were off, and its minimum never expired.

**Fix.** Servers send a consent check every 2 s, and release audio early by half of the least of three round trips. A first fix never skipped audio below
an age of 340 ms, which made it late behind a downlink of over 200 ms. That minimum now needs a queue: the current round trip, or the median
of the last 15, exceeds their minimum by a sixteenth. Any other path counts as symmetric, and its late audio is skipped.

**Test.** `TestVeryDistantViewerGetsNoLateAudio`, `TestViewerWithAQueueOnItsUplinkGetsAllAudio`, `TestOnlyALastingExcessOfTheRoundTripIsAQueue`,
`TestPathDelayIgnoresASpikeAndFollowsARouteChange`, `TestPathDelayIsMeasuredAgainAfterConnecting`.

**Cost.** A steady round trip of 600 ms gets only audio that reaches the server within 230 ms, and one of over 1 s none, even if only its uplink is slow.
Replayed on round trips measured behind 1 to 8 CUBIC uploads with queues of 0.7 to 3 s, the rule skips a distant speaker for a session's first 3 to 6 s, and at most 0.3% later.
A real viewer behind a UDP upload with a queue of 1.1 s got 83% of the audio of its seconds 12 to 32, against 99% before.

**Second fix.** Round trips do not tell which direction is slow, so a queue on the downlink still made audio late. The gateway now numbers five packets
a second, and the viewer's transport-wide feedback gives their arrival times. The downlink's delay is half of the least round trip plus the growth of that
transit time. Skipped audio appears in no loss report, so a large growth also lowers the viewer's level, or video could keep the queue full.

Capture to sound in Chromium from 10 s after each step, with a speaker of the same region; one run each:

| Added delay | Before | After |
| --- | --- | --- |
| 400 ms on the downlink | 714 ms | 529 to 541 ms |
| 700 ms on the uplink | 164 ms, after 10 s at about 715 ms | 520 ms |
| 250 ms each way | 597 ms | 531 to 538 ms |

`TestGatewayTellsChromiumsDownlinkDelayFromItsUplinkDelay` and `TestTransitTimesShowWhichDirectionHasGrown` test it.

**Conditions of WHEP.** Sound is late for up to 5 s after such a step. A delay that exists from the session's start, or for 5 minutes, counts as symmetric,
since no two clocks can show otherwise; `TestVeryDistantViewerGetsNoLateAudio` holds that to skipping. A player without that feedback gets the first rule alone.
