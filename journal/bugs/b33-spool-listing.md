# B33: one file that could not be examined hid the whole spool

Found by a tester (a model) of the open leads.

**Symptom.** After a restart nothing was resent, and "Saved up to" covered it all.

**Cause.** A failed stat of one file failed the directory's listing. A server's and an export's listing had the same mistake.

**Fix.** Such a file is listed with an unknown size, and its read reports the error.

**Test.** `TestListingIncludesAFileThatCannotBeExamined`. In the original case all 882 readable frames are resent, and the page warns.

**Cost.** None.
