# G2: blocked ports, an expired certificate and bad disks were silent

**Found by** a tester (a model) of the previous round.

**Symptom.** The server stayed ready and logged nothing. `doctor` passed a blocked WebRTC port, and hung on a frozen disk.

**Cause.** Nothing checked these while the server ran.

**Fix.** Since 3e9d211 each server's monitor does, and `doctor` probes the WebRTC port and measures the disk in a child process.

**Test.** `TestAlertsNameTheFaultsOfServersAndLinks`, `TestAFrozenDiskIsNamedAndBlocksNeitherMetricsNorTheDoctor` and
`TestAnExpiredCertificateIsNamedAndEveryQueriedMetricIsExported`.

**Cost.** A synchronized write every 2 s, and probes between siblings every 3 s.
