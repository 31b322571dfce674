# V3: anamorphic, turned and interlaced pictures were spoiled

**Found by** a tester (a model) of encoders, from public bug reports and specifications.

**Symptom.** `programme.mp4` was stretched by up to 3.16:1, or every picture was combed.

**Cause.** ffmpeg keeps its first output size and changes only the sample aspect ratio, which players of the relay ignore. It had no deinterlacer.

**Fix.** The output has square samples. A sequence parameter set with another size, ratio or scan starts a new transcoder. Only an interlaced stream gets `yadif`, since that holds each frame until the next.

**Limit.** The scan is known only for H.264. By WHIP, video is not converted, and stays as it is sent.

**Test.** `TestPictureKeepsItsShape` and `TestInterlacedPictureIsNotCombed`.

`TestAnamorphicPictureKeepsItsShapeInTheMP4` is marked for the limit. No test shows an interlaced picture by WHIP.
