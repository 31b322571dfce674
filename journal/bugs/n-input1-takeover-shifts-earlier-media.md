# n-input1: replacing a running file shifted the speaker's earlier media in the export

**Found by** a tester (a model) of encoder input. It was a regression of the fix of n-audit1.

**Symptom.** Each time that a real-time encoder replaced a running `ffmpeg -re`, all earlier media of that speaker was exported 300 ms earlier.

**Cause.** The pacer skipped the delay that the encoder inherited from the file's lead. The export expands a skip into the preceding gap, and there was none.

**Fix.** That part is reverted. A publisher that inherits over 40 ms gets no allowance for an initial queue, so only its gaps and its first packet's wait are skipped.

**Test.** `TestDelayInheritedFromAReplacedFileIsNotSkipped`. In the tester's case of three replacements, the earlier audio is 11 ms early instead of over 900 ms.

**Cost.** The inherited delay remains (n-inherited1), as does that of a queue at the start of such a session.
