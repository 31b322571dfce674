# Mixing the MP4's sound in parallel

An export with its MP4 took 206 s for an hour of 12 speakers, where the disk needs 22 s. One ffmpeg decoded every voice, mixed and encoded on about one core, which was five sixths of the time.

## Options

For 300 s of 12 voices on a busy machine, ffmpeg 5 took 8.0 s of processor time to decode and mix, and 5.4 s to encode. A current ffmpeg took 15.1 and 6.2 s.

| Option | Result |
| --- | --- |
| AAC's fast coder | No gain, in an earlier profile |
| One mixer that feeds parallel encoders | Not built: I had guessed that AAC dominates, but the mixer alone is 60% to 70% |
| Segments that seek in the speakers' files | Not built: a file is indexed by its video's key frames, so with a camera off each segment would decode from the start |
| **Segments with their own audio files** | Below |

While a speaker's file is written, its packets also go to one small file for each 61.44 s. A silent voice gets none. Each segment is mixed and encoded with 512 ms more on both sides,
and those AAC frames are dropped. The rest are concatenated, and the last ffmpeg only copies. A test compares each 10 ms of the result with the sum of the voices, across both joins.

## Result

`BenchmarkExportHour` with ffmpeg 5 on 32 AMD EPYC vCPUs, three alternating runs of 06edba1b and ad3a9574. All 12 voices are noise without a pause, which is the worst case. The media is generated.

| Seconds | Before | After |
| --- | --- | --- |
| 15 minutes, with the MP4 | 50.4, 52.6, 51.1 | 13.9, 14.9, 14.0 |
| 15 minutes, without | 14.3, 8.2, 9.4 | 8.7, 9.2, 8.9 |
| An hour with the MP4, one run | About 204, extrapolated | 52.7 |

That is 2.4 times the earlier machine's disk limit; this machine's was not measured. The whole benchmark took a quarter more processor time, so on one or two cores the export is slower than before.
The hour without the MP4 took 80 s in its one run, directly after its 9.3 GB of input had been written. I take that for the disk's write-back, and did not trace it. A transcoded picture still takes one ffmpeg.

## A mistake

Copying from ADTS keeps its time base of 1/28,224,000. ffmpeg then dropped the MP4's chapter track if a chapter lasted over 76 s, and exited with 0. The test's decoder reported it. The stream now gets the sample rate as its time base.
