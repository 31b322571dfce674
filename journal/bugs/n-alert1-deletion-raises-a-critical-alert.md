# n-alert1: deleting the current meeting raises a critical alert

**Found by** a tester (a model) of the operator's tools.

**Symptom.** After the deletion of the current, ended meeting, `recording_healthy` was 0 on every server and `MeshrelayRecordingAtRisk` fired. The console showed "At risk".

**Cause.** The metric and the console took every state but healthy for a fault, and deleted is one.

**Fix.** A deleted recording counts as healthy unless its disk has an error. No alert fired in the rerun.

**Tests.** `TestDeletedRecordingIsHealthyUnlessItsDiskFails` and `TestConsoleCountsTheDisksOfADeletedRecordingAsHealthy`.

**Cost.** None.
