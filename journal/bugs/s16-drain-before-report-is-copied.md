# S16: A drained and retired server took the last 10 s of its report with it

**Found by:** a tester (a model) of the operator's tools.

**Symptom.** After `drain` and `retire-server`, the report lacked an attendee and had no warning.

**Cause.** Siblings copied reports every 10 s, and `drain` did not wait for that.

**Fix.** The last check of a drain has each sibling copy all of the server's reports. A draining server repeats that each second.

**Test.** `TestDrainLeavesTheServersReportWithEachSibling`.

**Cost.** One more request between servers, `copy`. The server's last sample, up to a second of viewing time, can still be absent.

**Rejected.** Comparing sequence numbers: a live report changes each second, so a large one might never be current.
