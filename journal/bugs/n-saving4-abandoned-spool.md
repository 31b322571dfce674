# n-saving4: a spool was abandoned when the profile changed between read-only and writable

Found by a tester (a model) of the fixes to saving and export.

**Symptom.** Media in the temporary spool was never resent once the profile was writable again, and "Saved up to" passed it. With a read-only profile
that already had the directory, a restart lost the unsaved media.

**Cause.** Each start selected one directory and never read the other. An existing directory counted as writable.

**Fix.** A start creates a file to test the profile, and moves the other directory's spool files into the selected one, with both locked. If that
fails, it uses the directory that has the files.

**Test.** `TestTemporarySpoolMovesToAProfileThatHasBecomeWritable`, `TestExistingSpoolDirectoryThatIsNotWritableIsNotSelected`.

**Cost.** Such a start copies the spool first. Files in a read-only profile are copied at every start.
