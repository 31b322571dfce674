# n-text2: voters on old disks

**Found by** a developer (a model), while fixing O4.

**Symptom.** With a disk or a backup, whoever created a poll before this release can test how a known person voted on it. No link gives that.

**Cause.** Stored votes are keyed by a value that follows from the nonce. The file of O4 has the details.

**Open.** No fix was tried, and no test is marked.
