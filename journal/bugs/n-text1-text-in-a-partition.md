# n-text1: text in a partition

**Found by** a developer (a model), by reading.

**Symptom.** A cut-off server shows its own attendees the captions of a speaker who was just muted elsewhere. A retried poll that is opened on both sides of a partition can count a voter twice. A retried invitation creates two.

**Cause.** A cut-off server lacks the command, as it does for audio. The files of O4 and O8 have the details. An invitation has no nonce.

**Open.** No fix was tried, and no test is marked.
