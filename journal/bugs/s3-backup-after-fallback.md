# S3: a backup did not check an epoch that two regions had recorded

**Found by** testers (models) of the core and of the operator's tools.

**Symptom.** After a speaker had used the fallback region, the backup of a refilling server, or of a region that had lost its disks, was "whole and sealed" with a quarter of the frames or less.

**Cause.** The seal named the regions of each epoch, not of each chunk, and the backup skipped an epoch with two. A seal of several datagrams passed on no regions at all until its digest matched.

**Fix.** The seal lists each region's chunks, and every datagram tells the region of its own. Chunks without a region make a backup unverified. A running server claims those that it holds,
which migrates an earlier seal.

**Cost.** Ledgers have version 2, and the seal message has changed. An earlier backup of a meeting with an epoch in two regions restores whole, with exit status 3.

**Test.** `TestBackupMissesTheLostPartOfAnEpochInTwoRegions`, `TestEachPartOfASealTellsTheOriginOfItsChunks`, `TestVersion1LedgerKeepsItsSeal`.
