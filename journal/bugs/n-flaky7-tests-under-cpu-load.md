# n-flaky7: real-time browser tests fail under CPU load

**Found by** `TestMeetingOfPages`, `TestDemoLinkOpenedTwiceFeedsOnePageFromTheOther`, `TestFirefoxPlaysFromAChromiumPageAndSuppliesOne`,
`TestFFmpegSpeakersWhoTakeTurnsHaveAllAudioOnTime` and `TestDirectViewerLeavesAServerThatLosesItsPackets`, at load averages of 100 to 550 on 32 cores.

**Method.** Each ran on 2 to 8 cores beside 0 to 24 busy loops for each core, on a machine with other load. No run had idle cores. The *wait ratio* is the run-queue delay of all
threads of a test divided by their CPU time, from `/proc/PID/task/*/schedstat` every 3 s. Three product causes are n-flaky4, n-flaky5 and n-flaky6.

**A wrong test.** The demo's test expected the second page to receive 90% from the first. If the first lowers its level for a moment, the second becomes the seed of
the video and stays that. A trace of two pages ended with 30% and 70%, and one copy from the server. The test now expects the two shares to add up to 90%.

**CPU starvation.** In `TestMeetingOfPages`, the audio that a page played in an interval of 3 s follows that interval's wait ratio, with the test's faults included:

| Wait ratio | 0 to 2 | 2 to 4 | 4 to 6 | 6 to 8 | 8 to 10 | Over 10 |
| --- | --- | --- | --- | --- | --- | --- |
| Samples | 120 | 151 | 143 | 143 | 63 | 56 |
| Audio played | 98.9% | 98.9% | 97.5% | 82.7% | 45.7% | 14.9% |

Each of its 11 failures in 21 runs had an interval above 10. In two traced failures, the pages' cores stalled for 300 to 650 ms, and their mixer covers 120 ms.

| Test | Passes after the fixes | Failures, by the wait ratio of the whole run |
| --- | --- | --- |
| ffmpeg | 11 of 11 under 4, and 11 of 12 from 11 to 21 | One at 21, and 4 of 4 from 39. Beside 25 busy loops for each core, ffmpeg alone has gaps of over 300 ms. |
| Demo | 19 of 19, two of them with 60 s of load | Before the fixes, at 12 and 17 |
| Firefox | 19 of 19, two of them with 48 s of load | Before the fixes, at 17 |
| Lossy server | 12 of 12 | None up to 48, also before the fixes. Only regular stalls reproduced it. |

**Limit.** After a minute at a wait ratio near 10, one page that the server fed had no video for 90 s more, at ratios of 3 to 7. That run has no trace.
The level's hold of up to 2 minutes would explain it.
