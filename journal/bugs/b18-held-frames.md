# B18: media from before the first connection counted as saved

Found by a tester (a model) of storage, and one of the clients' recorded history.

**Symptom.** A speaker who started while the region was down saw "Saved up to" pass 1,440 frames that no server had. Beyond 4 MiB, frames were dropped
silently. The time also ran ahead after a pause of the program.

**Cause.** Frames waited in memory for an epoch, which needs a server. The saved time was the time at which a chunk entered the spool.

**Fix.** After 2.5 s without a server, frames go to the spool in an epoch of generation 0. It ends at the first key frame after a server has read its
clock. The saved time is a capture time, and passes neither a held frame nor a running stream's latest one. Renumbering the spooled chunks later was
rejected: a crash in between would leave two identities for one chunk.

**Test.** `TestFramesFromBeforeAnyServerAnswersAreSpooled`, `TestSavedTimeIsACaptureTime`,
`TestProgramThatStartsOfflineIsExportedAsTheLogAllows`.

**Cost.** After such a start, live media begins up to one key frame interval later. A crash in the first 2.5 s loses them.

**A program that ends before any server answers.** Its media was withheld, and judged as the ID's first holder. Each start is now recorded beside the spool, and
the next one tells the servers how the starts follow each other. Within one boot that distance is exact. Across a reboot only the order is known, which places
the commands from before and after. A command in between still withholds the media: only the speaker's calendar could date it, and a wrong one would
export backstage speech. The servers record the person too. If the record is lost and another person can have had the ID, the media is withheld.
The tests are `TestProgramThatEndsBeforeAnyServerAnswersIsExported` and those in `epoch_links_test.go`. It costs one small file for each meeting,
which is written twice for each command, and once a second until a server answers.
