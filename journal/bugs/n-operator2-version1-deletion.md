# n-operator2: a deleted recording returned from a backup of the previous release

Found by a tester (a model) of the operator's tools.

**Symptom.** A recording that the previous release had deleted was exported again after an upgrade and the restore of one server.

**Cause.** A tombstone of version 1 lists no chunks, and deletion goes by chunks.

**Fix.** A server whose disk had neither ledger nor tombstone adds that disk's chunks to a closed tombstone, once it has reconciled with every
sibling. Deleting everything under a closed tombstone was rejected: an old disk could then erase a later meeting of that name.

That left the copy while a sibling was down, and for good if the name was in use again. The server now reads its latest history note. If version 1 wrote
that, the disk's chunks predate any deletion of the name, so it deletes them at the first sign of one. A missing ledger alone is no such proof:
a damaged disk would erase the later meeting.

**Test.** `TestVersion1DeletionAppliesToARestoredVersion1Disk`, `TestVersion1DeletionAppliesWhileASiblingIsDown`,
`TestVersion1DeletionAppliesAfterItsMeetingNameIsReused` and `TestDiskThatLostItsMetadataDeletesNothingOfALaterMeeting`.

**Cost.** One more segment is read for each meeting at the first start of a version 1 disk. A disk without a readable note still waits for all siblings.
