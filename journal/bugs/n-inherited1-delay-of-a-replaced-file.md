# n-inherited1: an encoder that replaces a running file inherits its lead as a delay

**Found by** a tester (a model) of encoder input, in the build before the fix of n-audit1.

**Symptom.** After one, two and three replacements without a pause in the audio, the encoder is 298, 611 and 818 ms late in the export, and late on the live path too.

**Cause.** Up to 1 s of the file's held frames are still published, and the new frames follow them. That delay shrinks only in pauses.

**Attempt.** The fix of n-audit1 skipped the delay. That shifted all earlier media in the export (n-input1), and was reverted.

**Fix.** A live source skips the replaced publisher's lead into the gap before that publisher; see [live-or-file.md](../decisions/live-or-file.md).

**Limit.** A file that itself followed another publisher without a gap still passes its lead on: there is more audio than time.

**Test.** `TestLeadOfAReplacedFileLeavesNoStandingDelay`, `TestLeadThatFollowsNoGapIsNotSkipped`.
