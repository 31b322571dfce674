# D14: the decoder configuration of High profile was incomplete

**Found by** a tester (a model) of the previous round, by reading.

**How it showed.** `avcC` lacked the chroma format and the bit depths that ISO/IEC 14496-15 requires for High profile.

**Cause.** The record was always written as for Baseline.

**Fix.** Every profile but Baseline, Main and Extended gets those four bytes.

**Test.** `TestDecoderConfigurationEqualsFFmpegs` compares the record with ffmpeg's.

**Cost.** None.
