# A24: an earlier meeting's log was lost with the disks

**Found by** a tester (a model) of the operator's tools.

**Symptom.** After each disk was replaced in turn, the earlier meeting was waiting again, and a removed producer deleted its recording.

**Cause.** Only the current meeting's log was replicated.

**Fix.** Since 3e9d211 a server unites its earlier logs with its siblings'. bugs/n-operator1-only-control-log.md closes a gap in that.

**Test.** `TestEarlierControlLogIsCopiedFromItsOnlyHolder`. On real processes the meeting stayed ended with 4 of 4 actions, and the delete failed.

**Cost.** One request to each sibling when a meeting opens.
