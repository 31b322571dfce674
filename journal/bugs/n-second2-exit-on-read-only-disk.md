# n-second2: a speaker's program did not restart on a read-only or full disk

Found by a tester (a model) of the later fixes to saving and commands.

**Symptom.** With the profile and the temporary directory both unwritable, the program exited with "select the spool directory".

**Cause.** A regression of 48a4ec7: its write probe rejected the existing spool directory, and the failure of the temporary one was fatal.

**Fix.** If neither is writable, the existing directory in the profile is used, as before that commit.

**Test.** `TestExistingSpoolDirectoryIsSelectedIfNothingIsWritable`.

**Cost.** None. A first start with no writable directory still ends with that error.
