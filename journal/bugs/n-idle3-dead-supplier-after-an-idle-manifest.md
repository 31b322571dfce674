# n-idle3: an office member waited forever for a dead supplier

**Found by** the campaign, in seed 9001026.

**Symptom.** After a restart of all servers, an attendee was joined and had no media for the rest of the meeting.

**Cause.** Its supplier on the LAN had changed its address, after saying that its starvation was inherited, which stops requests to the server. The new timeline cleared the time at which a manifest
was due, and the one manifest that the attendee got on it was idle. While idle, no supplier counted as silent, so nothing could end that state.

**Fix.** A neighbor that supplies manifests counts as silent after 3 s without a packet, also while idle.

**Test.** `TestOfficeMemberReplacesADeadSupplierAfterAnIdleManifest`.

**Cost.** An outage of over 3 s in an idle meeting may be handled as one in a live meeting is. That was not measured.
