# C12: a flipped bit changed a report

**Found by** a tester (a model) of the previous round.

**Symptom.** The report named another person, without a warning.

**Cause.** Report files had no checksum.

**Fix.** Since 3e9d211 they have one, and a sibling's copy replaces a damaged file.

**Test.** `TestChangedDigitIsFoundAndACopyReplacesIt`.

**Cost.** A new file format. Earlier reports still open.
