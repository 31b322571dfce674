# J-13: a speaker's files had the first frames of a start twice

**Found by** a reviewer (a model) of the journal.

**Symptom.** After a crash during a stall of the speaker's disk, or with an old copy of that disk, the export had an overlap file with frames of the main file.

**Cause.** The servers had the final version of the held frames, and the next start sent the provisional one. [The two cannot be changed together](loss-remaining-losses-of-stored-data.md).

**Fix.** The export drops each audio packet and each whole group of pictures of an offline epoch that another epoch of that speaker has, with the same timestamp and payload and within 250 ms.
A first version allowed 1 s, and dropped a clip that was played twice (`TestLongPauseIsShortenedAndRawChunksAreSorted`).

The checker accepts a provisional frame in no file if the same computer's other version is in one.

**What remains.** The servers store both versions, and `--raw-chunks` has both (`TestServersStoreEachHeldFrameOnceAfterACrashOnAStalledDisk` is marked). Deleting the provisional one there would lose the frames whose final version was not saved. If only the provisional version has the end of a group of pictures, the overlap file keeps that group whole, since it could not be decoded otherwise.
The audio packet at an overlap of two epochs is J-4: a track plays one packet at a time. `TestEveryAudioPacketOfTwoOverlappingEpochsIsInAFile` is marked.

**Cost.** A checksum in memory for the first frames of each stream.

**Test.** `TestCrashDuringADiskStallExportsEachHeldFrameOnce`.
