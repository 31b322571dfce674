# n-delivery1: one transient queue before the speaker's program made all later audio late

**Found by** a tester (a model) of live delivery.

**Symptom.** A real-time encoder's link had a queue of 600 ms for 4 s. All later audio played at 1,052 ms, without a warning.

**Cause.** A standing queue looks like a stopped media clock, so the capture clock steps forward. When the queue drains, the audio seems ahead of the clock,
and the pacer delays it. That delay shrank only in silence, because the export drops audio that overlaps. n-record1, n-faults4 and n-audit1 had this cause too.

**Fix.** The pacer sums how late it can have dated the audio: the gaps in its capture times, and the start of the session (n-audit1). Up to that sum, it skips
a delay that no burst has needed for 2 s. The skipped frames are published at 1/16 of their distances, and audio among them only for the recording.
The export recognizes that distance, expands the frames, and moves those before them back into the gap. So the files have true times, also during the fault.
Source times, which decide what is on air, are unchanged. So are all formats.

| Rejected | Why |
| --- | --- |
| Skip every standing delay | Attendees would miss 0.5 s of each file, and the export has no gap to move it into. |
| Shrink the delay during sound | The export would drop that audio. |
| A negative live delay | It needs a new header, and the recording stays late. |

**Test.** `TestDrainedQueueLeavesNoStandingDelay`, `TestSkippedFramesAreExportedAtTheirTrueTimes`, and as a control `TestConsecutiveFilesAheadOfTheClockAreNotSkipped`.
The tester's script: median 463 ms, 0 of 1,982 frames late. With six mutes and moves backstage around a skip, nothing off air was played or exported, and no on-air audio was missing.

**Cost.** Audio is still late during the queue and for 2 to 4 s after it. Attendees then skip the delay, and above 600 ms wait for a key frame.
An earlier build's export omits the skipped audio. An ffmpeg that stalled every 2 s and caught up was skipped by 0.5 s every 20 s.

**Limit.** ffmpeg makes up for a stall of a file at 1.05 times real time, and a first version then skipped 100 ms every 2 s. So nothing is skipped for a
[declared file](../decisions/live-or-file.md) (`TestFileThatMakesUpForAStallIsNotSkipped`).
