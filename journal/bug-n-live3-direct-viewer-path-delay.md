# n-live3: a direct viewer gets no audio behind a slow uplink, and late audio after a route change

**Found by** a tester (a model) of the fixes to live media. The fix of n-pages6 caused the first part.

**How it showed.** With 700 ms of delay on its uplink, a viewer got none of another region's audio. After its route changed from
10 to 150 ms each way, all audio arrived over 600 ms old.

**Cause.** Half of the round trip lowered the age at which audio is skipped, without a lower limit. The round trip was measured only
while connecting, since consent checks were off, and its minimum never expired.

**Fix.** Audio is still released early, but not skipped below an age of 340 ms. Servers send a consent check every 2 s, and use the
least of three samples. In the tester's scripts both viewers get all audio, none over 600 ms old.

**Test.** `TestViewerWithAQueueOnItsUplinkGetsAllAudio`, `TestPathDelayIgnoresASpikeAndFollowsARouteChange`,
`TestPathDelayIsMeasuredAgainAfterConnecting`.

**Cost.** One STUN request per viewer every 2 s. A lasting change of the round trip shifts the playout, which can cause a short gap.

**Open.** A round trip does not tell which direction is slow. Behind a downlink delay of over 200 ms, audio of a distant speaker can
arrive late instead of being skipped, as in the release. `TestVeryDistantViewerGetsNoLateAudio` shows it, and is expected to fail.
It gives the cell the same round trip as `TestViewerWithAQueueOnItsUplinkGetsAllAudio`, and without a common clock no measurement separates two constant delays.
Taking only a steady round trip as symmetric was examined. Behind two uploads it varied from 825 to 1,518 ms and from 425 to 722 ms, so those would keep
their audio. But the tester's constant uplink delay would lose all of it again, which is worse, so that was not built.
