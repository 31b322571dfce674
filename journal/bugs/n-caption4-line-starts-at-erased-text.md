# n-caption4: a sentence after an erased word or a space was exported early

**Found by** a tester (a model) of the clients.

**Symptom.** The captioner erased a word, and typed a sentence 25 s later. Its cue began 25 s early.

**Cause.** The first key fixed the line's start, and an empty field did not end the line.

**Fix.** An empty or blank field removes its line at once and ends it.

**Cost.** A line that is erased whole and typed again gets the later time.

**Test.** `TestCaptionAfterAnEmptyFieldStartsWhenItIsTyped`.
