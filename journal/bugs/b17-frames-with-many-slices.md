# B17: video with many slices was in no file

**Found by** a tester (a model) of storage.

**How it showed.** With `slice-max-size=1200`, viewers got all video and no exported file had any. The export said that it was
complete.

**Cause.** The library's Annex B parser refuses more than 50 NAL units, and the export skipped a frame that it could not convert
without a problem.

**Fix.** The export splits a frame at its start codes itself. A video frame that it cannot convert makes it incomplete, and the problem
names the file.

**Test.** `TestFramesWithManySlicesAreExported` and `TestMalformedFrameMakesTheExportIncomplete`. With ffmpeg on real processes, all
three files had the 360 frames.

**Cost.** None.
