# H7: a rehearsal released the data directory's lock

**Found by** a tester (a model) of the operator's tools.

**Symptom.** A second server started on a rehearsing server's directory, and the owner then exited.

**Cause.** The lock belonged to the ingest host, which a rehearsal replaces by one on a subdirectory.

**Fix.** The process holds a `DirectoryLock` from its start to its exit.

**Test.** `TestRehearsalKeepsTheDirectoryLocked`.

**Cost.** A second start of the same server now names the directory, and not the port.
