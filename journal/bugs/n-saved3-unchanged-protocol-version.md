# n-saved3: incompatible programs had the same protocol version

**Found by** a tester (a model) of the saving fixes.

**How it showed.** A speaker's program of 367798f connected to newer servers and was heard, but nothing was confirmed or resent. An outage of 5 s
was missing from the export, which exited with 0.

**Cause.** Several fixes changed messages, among them the recording's poll and acknowledgment, and left `session.ProtocolVersion` at 3.

**Fix.** The version is 4, so such programs refuse each other and name both versions.

**Test.** The case "version 3" in `internal/app/doctor/doctor_test.go`. No test detects a future change of a message without a new version.

**Cost.** Servers and agents of 367798f must be replaced together.
