# n-history1: a speaker whose disk was full could not join

**Found by** a tester (a model) of meeting life cycles under faults.

**Symptom.** With the profile and the temporary directory on one full disk, `speaker` exited with `no space left on device`. If the disk filled
after the start, it worked from memory.

**Cause.** The spool directory is named after the meeting, so each first start must create it, and a host could not open without its directory.

**Fix.** If the disk or the quota is full, the speaker starts without the directory, which reads as empty. Each disk request tries to create it, so
the spool reaches the disk once there is space. That holds for `--data-directory` too. Any other failure to create it is still an error.

**Tests.** `TestSpeakerStartsOnAFullDisk` and `TestDeferredDirectoryIsEmptyUntilItCanBeCreated`.

**Cost.** As with a disk that fills later, a crash loses what is unsaved. Until the directory exists, no lock keeps out a second program on that computer.
