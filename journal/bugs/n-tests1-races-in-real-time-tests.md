# n-tests1: real-time tests that failed now and then

**Found by** the tests below, on a machine with a load average of 100 to 330 on 32 cores.

| Test | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `TestAlertsNameTheFaultsOfServersAndLinks` | The speaker exited with "connection refused". | It started before its link's server listened. | The test waits for the servers. 20 of 20 pass under load. |
| `TestOperatorRaisesTheCapAndTheReportShowsIt` | "The cap is 25" never appeared. | The tile names the floor from the first port probe on. | Either text is accepted, so only the report must still show the 25%. 20 of 20. |
| `TestDemoExitsWithItsVerdict` | No chunk was lost. | Since the fix of B20, a server rewrites a removed segment. | The test zeroes the segments. 20 of 20. |
| `TestHiddenPageFeedsAnotherUntilThatOneAvoidsPeers` | The page's scripts failed with `ERR_NETWORK_CHANGED`. | The test's LAN gained IPv6 link-local addresses a second after its creation. | It has none; see `TestLANHasNoAddressThatAppearsLater`. |
| `TestRegionThatWasDownAtAForcedStartEndsItsLiveMeeting` | "address already in use" | Another process could take the port of a stopped server. | A process reserves blocks of ports; see `TestAllocatorsShareNoPortWhileTheirServersAreStopped`. |
| `TestRotatingTheAuthorityKeyDropsNobodyUntilTheOldOneIsRetired`, `TestServersAreAddedRetiredAndRekeyedDuringAMeeting` | Skipped audio chunks. | See below. | The second no longer runs beside other tests. |

**Skipped audio.** A build that logged each skip ran the rotation test 30 times at a load average of 170, and 26 runs failed with 1,427
skipped chunks. It logged 1,424 skips of a chunk that had arrived, and before 1,412 of them the agent had not run for 30 ms or more.
Playout then skips, since it hands over no chunk after 510 ms. `WatchForStall` sees only pauses of 200 ms, and only those of the test's process.

An agent now logs `stalled_audio_chunks`: the skipped chunks that had arrived in time and would have played had its timer been on time
(`TestOnlyAudioThatExpiredDuringAStallCountsAsStalled`). These tests and `TestRollingRestartCostsNoAudio` allow no other skip. After a pause that
`WatchForStall` sees they allow 150, where they allowed any number. The remaining failures were bugs: n-steady1 and n-steady2.

**Cost.** About 50 s of test time.
