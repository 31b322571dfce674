# n-startlive1: the export kept a cut-off speaker after a return to waiting

**Found by** `TestExportOmitsACutOffSpeakerAfterTheRegionsAgreedOnWaiting`, written to check the fix of n-second1, which caused it.

**Symptom.** Regions with different `start_live` connected, and the meeting returned to waiting. A speaker who was on air and disconnected
at that moment stayed in the export. Even a region that had merely missed the meeting took everybody off air in this way.

**Cause.** The value was a flag beside the control log. Nothing told whether a region had used its value, and nothing dated the change.

**Fix.** Each entry records its issuer's value, and the log decides: waiting if any entry was issued so, live if all were. A region without entries
therefore adopts the meeting's value. If both have entries, waiting still wins, since anything else would air speakers who were told that they
are backstage. The servers then issue `return_to_waiting`, which the export dates like a command. It changes no state, so a late one overrides nothing.
The export also took `true` from any file, and so published a waiting speaker's offline media if the regions never connected.

**Test.** The one above, in which the waiting region now accepts a banner, `TestMeetingStaysLiveAfterAWaitingRegionMissedIt` and
`TestExportOmitsAWaitingSpeakerOfRegionsThatNeverConnected`. All three fail without the fix.

**Cost.** One kind of entry, and two more values of an existing byte. Earlier entries decide nothing, so their meetings keep the earlier rule.
