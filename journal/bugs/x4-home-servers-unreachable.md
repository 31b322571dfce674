# X4: no fallback while only the attendees could not reach their servers

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** With all packets to a region's servers dropped, or its public uplink down, attendees had no audio for the whole outage.

**Cause.** The fallback region opened its guest cells only when it heard no coordinator of that region. Being heard on the backbone says nothing about the attendees' path.

**Fix.** The attendees' arrival is the evidence: guest cells on standby admit them ([X2](x2-fallback-strands-attendee.md)). A probe's hint then names the
unreachable region, so the attendee takes only its group from it. While guests are present, their group count is announced to their region, which keeps as many groups.

**Test.** `TestAttendeesUseTheFallbackRegionWhileTheyCannotReachTheirServers`: no audio before, and over 99% from 5 s after the start of the outage now.

**Cost.** Those attendees keep dialing their own region, and have no backup in the fallback region.

**What remains.** A newcomer cannot tell such an outage from a queue of handshakes, and waits 15 s. Direct viewers are not fed by cells on standby.
The console does not name a region that is served this way. It was tested with 12 attendees only.
