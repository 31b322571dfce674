# n-tools7: four timing errors with ffmpeg

**Found by** a tester (a model) of connectors and reports.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Sound led the picture by one Opus packet, 118 ms at 120 ms | A packet was dated its duration before its arrival, but a muxer sends it at its start. | At most 20 ms is subtracted, and the lead is 18 to 21 ms. The time that decides what is on air still allows for the whole packet. |
| Video without audio got 122 s ahead, and was not refused | Only audio had the check. | Without audio, the video's lead has the same limit. |
| The first 0.5 s of video was exported within 0.1 s | Its frames took whatever delay the audio track had reached. | In a session's first 0.5 s, a single layer is delayed by its own lead. |
| 25 s of video without audio were exported as 24.5 s | Only audio set the pacer's delay, so the 0.5 s that ffmpeg starts ahead were dropped from the capture times. | A first burst of 0.4 to 1 s becomes the delay. The export has 24.999 s. |

**Tests.** `TestLongAudioPacketsOfAMuxerDoNotLeadThePicture`, `TestVideoWithoutAudioIsRefusedAMinuteAhead`, `TestVideoOfTheFirstBurstKeepsItsSpacingInEitherTrackOrder`,
`TestVideoWithoutAudioKeepsItsDurationAfterTheFirstBurst`.

**Cost.** The sound of a live encoder without a muxer lags by its packet duration minus 20 ms, unless its sender reports correct that.
A live source without audio whose first burst has 0.4 to 1 s stays that much late.
