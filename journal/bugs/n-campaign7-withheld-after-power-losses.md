# n-campaign7: on-air media is withheld after power losses on slow or full disks

**Found by** the campaign, on seeds 3000145 and 3000715. The other 1,998 seeds from 3000000 passed. Both also fail on 1cad16c.

**Symptom.** `on_air_not_exported`. The export withholds one audio frame in the first trial and 7.9 s in the second. It names that media, and is incomplete.

**Causes and fixes.**

- 3000715: the only readings of an offline epoch's clock waited for full disks, and the epoch had ended before the power loss. The speaker now links
  that epoch to its next one, as it does an earlier start, and repeats the link until those chunks are saved.
- 3000145: the last surviving note was the command's arrival, so its bound reached 5 ms past the speaker's restart. The earlier start dated it exactly, but all links
  toward a source with a reading were ignored. The order of two starts now counts for every source.

**Wrong guess.** A further note a second after each command did not help 3000145. It was removed.

**Test.** `TestOfflineEpochIsDatedAfterItsClockReadingsAreLost` and `TestEarlierStartDatesACommandForTheFirstFramesOfTheNext`.
Both seeds pass on 1afd69d with only the changes to dating applied.
