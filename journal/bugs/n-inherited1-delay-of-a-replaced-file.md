# n-inherited1: an encoder that replaces a running file inherits its lead as a delay

**Found by** a tester (a model) of encoder input, in the build before the fix of n-audit1.

**Symptom.** After one, two and three replacements without a pause in the audio, the encoder is 298, 611 and 818 ms late in the export, and late on the live path too.

**Cause.** Up to 1 s of the file's held frames are still published, and the new frames follow them. That delay shrinks only in pauses.

**Attempt.** The fix of n-audit1 skipped the delay. That shifted all earlier media in the export (n-input1), and was reverted.

**First fix.** A live source skipped the replaced publisher's lead into the gap before that publisher. The second replacement found no gap.

**Fix.** The successor gets its own epoch; see [publisher-epochs.md](../decisions/publisher-epochs.md).

**Test.** `TestReplacingPublisherInheritsNoDelay`, and `TestReplacingEncoderInheritsNoDelay` with ffmpeg.
