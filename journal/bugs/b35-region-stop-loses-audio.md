# B35: the last second before a region's stop was in no file

**Found by** a tester (a model) of storage.

**How it showed.** After all servers of a region stopped, up to 0.9 s of aired and stored audio was in no playable file.

**Cause.** The export needed a note that a frame was on air, and notes are written once a second.

**Fix.** That of [B1](b1-late-media-in-no-file.md): no such note is needed.

**Test.** `TestMediaThatIsSavedLateIsExported`, in which every server loses power. On real processes four stops cost no frame.

**Cost.** None beyond B1.
