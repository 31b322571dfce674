# Exporting the programme

## Problem

The export must show what attendees saw, with nothing backstage, in sync after an hour. There is no master
clock, speakers drift by up to 200 ppm (720 ms an hour), and any server may have been down for a part.

## History in media time

Considered: store control changes with the server's time, and cut the media at those times. The cut is then
wrong by the path delay, which leaks backstage speech. Chosen: each server notes, per stream, the ranges of
media timestamps that it really put on air or on the main channel. The notes are chunks of a reserved stream,
so they are checksummed, replicated and deleted by the same code.

One origin per epoch cannot follow drift, so servers also note an anchor per speaker every second; the export
keeps one per 10 s and interpolates. Servers' clocks are joined through anchors of the same media. Wall clocks
are the last resort.

## Container

Matroska takes H.264, VP8 and Opus, and Chromium follows a change of resolution inside a track, so one writer
serves all files. Fragmented MP4 was not built.

- ebml-go's block writer rebases time on the first frame and reports errors from a goroutine. We use only its
  element encoder.
- mediacommon's Opus header writes its fields big-endian, against RFC 7845. We write the 19 bytes ourselves.
- Opus cannot be mixed without decoding, and Chromium plays one audio track. The programme therefore takes the
  loudest speaker of each 200 ms, and only the MP4 has overlapping voices.

## Sync

An hour with speakers at +200 and -200 ppm, DTX, a restart, and three servers in turn, one with its wall clock
an hour off: 180 marks, each a white frame and a tone, found by decoding.

The first run failed with tones up to 59 ms late, in two groups 50 ms apart. The guess was the 25 ms tolerance
of the audio placement. The cause was the test: it spliced in a tone that had been encoded from a cold start,
and after silence the decoder's energy prediction took three packets to catch up. With the tone encoded after
silence, as a real encoder would, the largest error was 16 ms. Speech that directly follows a lost packet can
likewise start softly.

## Speed

An hour of 12 speakers, 9.3 GB. The chunks are written once by stream, once more where they must be sorted, and
once as tracks. Write system calls took about 40% of the processor time.

| Version, with two Go threads | Three runs |
| --- | --- |
| Clusters encoded with their size by ebml-go | 93, 92, 91 s |
| Clusters encoded into a reused buffer, size filled in afterwards | 81, 75, 61 s |

The runs were not alternated and the machine was shared, so only the profile's figure is firm: growing the
encoder's buffers took about 18 of 145 processor seconds.
