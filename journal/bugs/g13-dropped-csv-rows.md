# G13: rows of a list were dropped without a word

**Found by** a tester (a model) of the operator's tools.

**Symptom.** Speakers `#1001` and `#1002` both got ID 1. Two joined lists gave 2 of 32 links, and exit 0.

**Cause.** Rows of `speakers.csv` that started with `#` were comments. The line with the most known headings was the header, and all above it a title.

**Fix.** An employee number such as `#1001` is a value, and an error beside IDs without `#`. A speaker's subject that would be a comment is refused.
Data above the header, and a second header with other columns, are invalid rows, also in the subnet map.

**Test.** `TestSpeakersWithANumberSignHaveDistinctIDs` and `TestJoinedOrAmbiguousListIsRefusedInsteadOfShortened`.

**Cost.** Such files, which loaded in part, must be corrected.
