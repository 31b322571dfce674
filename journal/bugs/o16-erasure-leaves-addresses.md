# An erasure left an IP address, and a guest's address, in reports

**Found by** a tester (a model) of the operator's tools.

**Symptom.** An erased attendee who attended again had an IP address in the report files, also after a second `erase`. The address of an erased attendee who had joined as a guest stayed in the report, while `erase` said that no report had it.

**Cause.** Redaction cleared the IP address only while it replaced the subject, and each later sample set it again. It never examined the report's speakers, where a guest whose link has no name is named by their address.

**Fix.** Redaction clears the IP address of any record that has a pseudonym, and replaces a guest's name if that is an erased subject. Both apply to stored reports at the next start.

**What remains.** Like any speaker, a guest stays named in the control log, whose entry IDs hash the name, and in the recording. A display name stays in the report too. `erase` and the manual now say so.

**Tests.** `TestErasedAttendeeWhoStaysGetsNoPublicIPAddress` and `TestErasureRedactsAStoredIPAddressAndTheAddressThatNamesAGuest` in `internal/app/console/statistics`.
