# n-campaign14: an export with every saved chunk reports lost ones that were never saved

**Found by** campaign seeds 9501196 and 9501545. Both are open.

**9501196, status 1.** One server acknowledges 14 backstage chunks and lists them to its siblings, whose disks are slow. They restart, that server loses its disk, and so does the speaker. The siblings' ledgers name the chunks, and no copy exists.
A ledger does not know whether a second server had a chunk, so the files equal those after the loss of a saved one.

**9501545, status 3.** A damaged spool loses 1.6 s of unsaved chunks. The control log has the speaker on air then, since the first end was lost with all disks. The speaker had missed a command and marked those chunks as off air, and the marks are lost with them.

**Why they stay.** In both, data is really gone, and only the lost bytes tell that the export does not need it. Excusing lost chunks by the control log alone was tried for [n-outage6](n-outage6-saving-in-further-outage-seeds.md), and gave a false 0. It would not apply to the second seed.

**Tests,** both marked: `TestExportIsCompleteWithoutChunksThatOneServerHadAcknowledged` and `TestExportIsCompleteWithoutMarkedChunksOfADamagedSpool`.

**Fixed** by [Closing records](../decisions/closing-records.md). A record lists exactly the on-air chunks, so it tells what the lost bytes did. The loss of a saved chunk that was off air is now a warning too.
