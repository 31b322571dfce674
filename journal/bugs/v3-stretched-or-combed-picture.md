# V3: anamorphic, turned and interlaced pictures were spoiled

**Found by** a tester (a model) of encoders, from public bug reports and specifications.

**Symptom.** `programme.mp4` was stretched by up to 3.16:1, or every picture was combed.

**Cause.** ffmpeg keeps its first output size and changes only the sample aspect ratio, which players of the relay ignore. It had no deinterlacer.

**Fix.** The output has square samples. A sequence parameter set with another size, ratio or scan starts a new transcoder. Only an interlaced stream gets `yadif`, since that holds each frame until the next.

**Limit.** The scan is known only for H.264. By WHIP, video is not converted, and stays as it is sent.

**Test.** `TestPictureKeepsItsShape` and `TestInterlacedPictureIsNotCombed`.

## Anamorphic video by WHIP

**Cause.** A Matroska track without a display size declares square samples, which overrides the parameter sets. The filter for mixed sizes ignored the ratio too.

**Fix.** A file whose key frames all have one such ratio declares its display size unknown, so the parameter sets apply. The filter converts to square samples first.

**Cost.** None known. Only ffmpeg was tried as a player of such a file.

**Open.** The same for a file whose ratio changes worked with ffmpeg 5.1. But ffmpeg 9 applies the first ratio to all pictures, which would stretch the other speakers. So such a file keeps square samples.
Attendees get a WHIP encoder's anamorphic or interlaced video as it is sent, since nothing on that path transcodes. No test shows that.

**Tests.** `TestAnamorphicPictureKeepsItsShapeInTheMP4`. Marked: `TestAnamorphicPictureAfterAnotherKeepsItsShapeInTheMP4`.
