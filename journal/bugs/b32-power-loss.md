# B32: commands exited before their files were durable

Found by a tester (a model) of the open leads.

**Symptom.** A power loss within 30 s of `recording export`, `init` or `token` lost the export, the keys or a speaker's ID. A related lead: a full
disk left partial files of `init`, whose repetition was refused.

**Cause.** Some files, and every directory, were never synced.

**Fix.** Package `durable` creates and syncs files and directories. These commands, `deployment` and key rotation use it. `init` removes what it has
created if a write fails.

**Test.** `TestCommandsSyncTheirFilesBeforeTheyExit`, which reads the system calls with strace, and `TestInitLeavesNothingAfterAFailedWrite`. The
three cases with a copied block device pass.

**Cost.** Two fsyncs for each file. The system tests need strace.
