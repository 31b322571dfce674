# J-9: attendees that lie make a server give up its groups

**Found by** a review (by a model) of the journal.

**Run.** On real servers, two agents on TCP were built to always set `PrefersBackup`, beside one honest agent. Within 5 s two of the three servers had each withdrawn for a minute,
and all attendees stayed on the third. The honest agent played 100% of the audio and 98% of the main video in 40 s.

**Verdict.** Real. A server cannot check the report, and honest reports are what moves attendees off [a lossy path](n-failover2-lossy-path-to-attendees.md). The last available server keeps its groups,
so the attack costs time and concentrates load. That was not measured with a large audience. The threat model now lists it; no test is marked.
