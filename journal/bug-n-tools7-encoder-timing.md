# n-tools7: three timing errors with ffmpeg

**Found by** a tester (a model) of connectors and reports.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Sound led the picture by one Opus packet, 118 ms at 120 ms | A packet was dated its duration before its arrival, but a muxer sends it at its start. | At most 20 ms is subtracted, and the lead is 18 to 21 ms. The time that decides what is on air still allows for the whole packet. |
| Video without audio got 122 s ahead, and was not refused | Only audio had the check. | Without audio, the video's lead has the same limit. |
| The first 0.5 s of video was exported within 0.1 s | Its frames took whatever delay the audio track had reached. | In a session's first 0.5 s, a single layer is delayed by its own lead. |

**Tests.** `TestLongAudioPacketsOfAMuxerDoNotLeadThePicture`, `TestVideoWithoutAudioIsRefusedAMinuteAhead`, `TestVideoOfTheFirstBurstKeepsItsSpacingInEitherTrackOrder`.

**Cost.** The sound of a live encoder without a muxer lags by its packet duration minus 20 ms, unless its sender reports correct that.
Video without audio is not paced, so it is still shortened by the 0.5 s that ffmpeg starts ahead: 25 s export as 24.5 s, with every frame.
