# B23: disks stayed full after space was freed

Found by a tester (a model) of storage, and one of the operator's tools.

**Symptom.** After the speaker had stopped, the servers stayed unhealthy, the spool was never sent, and `drain` failed.

**Cause.** Only a successful write cleared the failure, and speakers resend nothing to a failing server. Pending history notes had come to hide this
in the original cases.

**Fix.** A failing server without chunks to write tries a file of 256 KiB every second.

**Test.** `TestFreedDisksTakeTheSpoolOfASpeakerWhoHasStopped`.

**Cost.** None while the disk works.
