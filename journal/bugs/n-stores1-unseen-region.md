# n-stores1: an export was complete without a speaker whom no other region received

Found by a developer (a model) from reading the fix of n-saving3, and reproduced in the simulator.

**Symptom.** A speaker was on air only during a partition, and the region's recordings were lost later. The export lacked the speaker and was complete.

**Cause.** The only evidence of a region's media was another region's note of a relayed chunk.

**Fix.** Clock notes already name each start of a server whose control log matched. An export is incomplete if another region noted such a start for
a second or more, and no note of its own region is by or about it.

**Test.** `TestExportReportsALostRegionWhoseSpeakerNoOtherRegionReceived`.

**Cost.** A removed or emptied region makes the export exit with 1 even if it had no speaker. The check is off for a name that was deleted and used again.
