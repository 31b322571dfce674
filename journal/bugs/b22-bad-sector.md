# B22: one unreadable block cost a whole server

Found by a tester (a model) of storage.

**Symptom.** With one server gone and a different block returning EIO on each of the others, the export lacked 7,000 of 10,776 frames.

**Cause.** A read error ended the download, which counted as an unreachable server. A directory lost the whole segment.

**Fix.** A segment is read block by block after an error, with zeros for the unreadable ones, and the error is reported. The server's own repair still
treats the file as unreadable, since rewriting it after a passing error would destroy good records.

**Test.** `TestUnreadableBlockCostsOnlyItsRecords`. The original case, exported from the two directories, lacks 0 of 10,781 frames.

**Cost.** A server holds a segment of about 4 MiB in memory for each download.
