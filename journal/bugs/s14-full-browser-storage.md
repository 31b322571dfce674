# S14: media that a full browser storage lost was not named

**Found by** a tester (a model) of the clients.

**Symptom.** The storage filled during an outage, and the tab was closed. The next page showed no warning, and the export exited with 0 although it lacked 12 s.

**Cause.** The next start reported the end of the spool's files as the end of the earlier page's media. Nothing recorded that more had been in memory.

**Fix.** The page allocates one byte in the origin's file system when it starts, and overwrites it while media is only in memory because of a failed write. A start
that finds it set warns, and does not report the earlier epochs as closed, so the export names the speaker and does not exit with 0. The agent's marker now has
that effect too. When unsaved media is over 5 s old, the page asks for persistent storage.

**Cost.** Firefox asks the user about persistent storage during an outage. The export names the speaker, but not the length of the gap.
A copy-on-write file system that is full can refuse the overwrite too.

**Test.** `TestMediaThatAClosedTabCouldNotStoreIsNamed`.

**A disk that was full from the start.** A tester (a model) filled the disk before the link was first opened, so the page could not store its marker either. After a restart of the browser it showed a green "Saved up to" and no warning, in 2 of 3 runs. The export exited with 3.
Such a browser stores nothing, so its next page equals the first one on a new computer. Only the servers know of the open epoch.
Their acknowledgments now name the epoch of an earlier program whose last report was on air, and whose spool no start has reported. That is also why the export exits with 3.
When all healthy servers have named one for 3 s, the page warns, until that spool arrives. The same warning follows a crash after which the speaker joins on another computer.

A tester (a model) got a false warning after two restarts in the fallback region, which alone had the closing reports. A program now ignores an epoch of its own disk (`TestRestartsInTheFallbackRegionAbandonNoSource`).
That disk has only the last epoch of each start, so the warning is still false if the first program also changed its epoch there.

The field needs protocol version 10. It is not set for an earlier program in another region, or for one that was on air only while offline. A restarted server sets it once it has read its segments.
`TestPageNamesALossThatLeftNothingInItsStorage` and `TestSpeakerLearnsOnlyOfAnEarlierProgramWhoseSpoolItLacks`. Since n-spool1, a loss of only off-air media gives no warning.

**"Saved up to" beside the warning** still claimed everything. It now adds "but a part may be missing" while the page knows of such a loss. Both browser tests check that.

**Open.** Only the servers that an earlier program reported to know of its open epoch, and regions do not exchange those reports before the seal. A program that was on air only while offline
reported to none, so nothing differs from a first start. `TestSpeakerLearnsOfAnEarlierProgramInAnotherRegion` is marked.
