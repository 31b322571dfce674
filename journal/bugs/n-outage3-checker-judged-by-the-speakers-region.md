# n-outage3: a restore of a fallback region (the checker's error)

**Found by** the campaign, in seed 6100206.

**Symptom.** `saved_chunk_lost`. A region is down, its speaker saves in the fallback region, and all three disks of that region are replaced by an earlier backup. The export names the chunks, and exits with 1.

**Cause.** The promise excludes the loss of two disks of the region that saved a chunk. The checker applied that to the speaker's own region. In the same trial it excused the same loss for the fallback region's own speakers.
In the other direction, it did not require a chunk in the export that the fallback region had saved while the speaker's own region lost two disks.

**Fix.** The checker judges each chunk by the regions of which two servers acknowledged it. The relay is unchanged.
A reviewer (a model) found that a restore then excused chunks that its backup had, as it always did in the speaker's own region. Both regions must now keep those (`TestRestoreLosesOnlyWhatItsRegionSavedAfterTheBackup`).

**Not built.** The speaker could keep such chunks until its own region has them too. That would cover the loss of a whole region only for those speakers, and only while their computer keeps the spool.

**Cost.** None.

**Test.** `TestOnlyTheRegionThatSavedAChunkCanLoseIt`, and the seed in `TestRestoreOfAFallbackRegionLosesOnlyWhatItSavedAfterTheBackup`.
