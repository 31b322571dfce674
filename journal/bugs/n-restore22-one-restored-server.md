# n-restore22: one restored server makes an intact region's export unverified

**Found by** a tester (a model) of [n-restore21](n-restore21-meeting-unknown-to-the-backup.md), whose cost it is.

**Symptom.** One server was restored during a live meeting from a backup older than that, while its siblings were intact. The export had everything and exited with 3. Before, it exited with 0.

**Cause.** The restored server passes its mark to its siblings, as it does for a meeting that its backup names. It cannot tell intact siblings from ones that started empty.

**Open.** The fix stays, since the false 0 that it removes is worse. No test is marked. The manual says to start a single server empty.

**Fixed** later. A sibling can tell: it had a whole listing of that server, and then saw it restart with the mark. It keeps its own state, and tells the restored server to drop the mark. A second restored
server, or a sibling that has itself just started, still spreads it. `TestRestoreOfOneServerBesideRunningSiblingsKeepsTheExportComplete` has both.
