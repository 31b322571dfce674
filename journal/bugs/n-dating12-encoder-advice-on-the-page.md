# n-dating12: a speaker in a browser was told to change ffmpeg's options

**Found by** a tester (a model), as a lead.

**Symptom.** If the browser left a key frame request unanswered for 3 s, the speaker page advised `-g 60`. It has no such setting.

**Cause.** Each warning had one text for all publishers.

**Fix.** For a session of the page, each warning keeps its cause and effect, and advises closing other programs and joining again.

**Test.** `TestOnlyAnEncoderIsAdvisedToChangeItsSettings`.

**Cost.** None.
