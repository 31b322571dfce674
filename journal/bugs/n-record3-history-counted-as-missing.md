# n-record3: one lost server made every later export fail

Found by a tester (a model) that checked clients' records under faults.

**Symptom.** After one server of three was lost, exports exited with 1 for missing chunks of the programme's history, and all servers
stayed unhealthy. No media was missing.

**Cause.** The ledger counted whatever a sibling listed as acknowledged. A server's own history notes have one copy until they are
fetched, and nobody resends them.

**Fix.** A note counts once two siblings have listed it. Media still counts after one listing: its speaker resends it, and a server that
is refilling must remember what a second lost disk had.

**Test.** `TestHistoryThatOnlyALostDiskHadIsNotMissing`.

**Cost.** If two lost disks had only history notes that the third lacks, that goes unreported.
