# n-saving3: an export was complete without a region's media

Found by a tester (a model) of the fixes to saving and export.

**Symptom.** After a region was removed or all its disks were emptied, the export lacked its speaker and exited with 0.

**Cause.** A region counted only if it had written to the control log, and it writes nothing for a speaker whom the log already names.

**Fix.** Every server's history names the epochs that it relayed. An export is incomplete if one of them has no stored or deleted chunk. Notes of
version 1 name them too.

**Test.** `TestExportReportsAnEpochThatOnlyAnotherRegionsHistoryNames`.

**Cost.** An epoch that was relayed and of which nothing was ever saved also makes the export exit with 1. n-stores1 covers a speaker whom no other region received.
