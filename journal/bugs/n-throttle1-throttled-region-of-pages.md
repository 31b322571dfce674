# n-throttle1: a throttled region of pages stays silent

Narrowed. [A throttled region](../decisions/throttled-region.md) has the causes, the changes and what remains.

| `downlink-outage-browsers`, simulated, one run each | Audio | Main | `audio_stall` |
| --- | --- | --- | --- |
| 1afd69d, full size | 61% | 49% | Yes |
| f659a54, 600 pages, seed 101 | 64% | | No, by one second |
| ccd8d6c, full size, seed 7101 | 55% | 15% | Yes |

The copy of 600 pages hid the slow recovery. At full size, audio takes 23 s to return after the throttle, and main video waits for it.
The guess that the step down of [supply loss](../decisions/supply-loss.md) held the cell on its floor was wrong: the result is identical without it.

**Test.** `TestThrottledRegionOfPagesKeepsItsAudio`. `TestRegionOfPagesKeepsItsAudioAtTheStartOfAThrottle` is marked.
