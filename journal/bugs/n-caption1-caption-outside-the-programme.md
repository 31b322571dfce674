# n-caption1: a confirmed caption was missing from the export

**Found by** seed 9 of `TestEventIsStoredWholeUnderFaults`, which then got a pause of 300 ms before its end.

**Symptom.** A caption that got 200 was in no file, and the export exited with 0.

**Cause.** The export gave a cue only to a caption that overlapped the programme. One that started after the last frame had none, as a captioner's last words can.
Nor had one before the first frame, in a pause of over 30 s, or in a meeting without media.

**Fix.** Every span has a programme time: 0 before the first frame, its share of a shortened pause, or its true distance after the last frame. Without media the first caption is time 0. The test has no pause again.

**Cost.** A cue can start after the video's end, where a player does not show it. One before the first frame lasts 1 ms.

**Test.** `TestCaptionAfterTheLastFrameIsExported` on real processes, and `TestEverySpanHasAProgrammeTime`.
