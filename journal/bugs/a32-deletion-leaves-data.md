# A32: data stayed after a deletion

Found by a tester (a model) of storage, and one of the operator's tools.

**Symptom.** Media or attendees' addresses stayed on a full or read-only disk, in the temporary file of a crashed save, in a region that
`--deployment` lacked, or for a meeting without a speaker.

**Cause.** The command trusted its list of servers, and no code removed temporary files. The two-phase deletion already handled the full and read-only
disks.

**Fix.** Each server names its deployment's servers in the first phase, and a missing one refuses the deletion. Removing a file or a report removes
temporary files too, durably. A control log is enough for a meeting to be deletable.

**Test.** `TestDeletionRefusesAnOutdatedListOfServers`, `TestFileOfAnInterruptedSaveIsRemoved`,
`TestRemovalIncludesTheFileOfAnInterruptedReplacement`, `TestDeletionFreesAFullDisk`. All seven original cases pass, three with `--without`.

**Cost.** A deletion is refused while servers disagree about an added server.
