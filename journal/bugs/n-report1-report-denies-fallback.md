# n-report1: the report said that attendees received nothing while their fallback region served them

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** All servers of a region were killed for 40 s. Its three agents played 96% of the audio from the fallback region, and the report's only warning said that they "probably received nothing".

**Cause.** The warning looked only at the figures of the lost region's servers.

**Fix.** Each server's figures already say who was present when. The warning now says how many of those present at the start of the outage used another region's servers during it, for how long,
and that this region's figures include them. It says "received nothing" only of the others. No format changed, so stored reports get the new warning too.

**Test.** `TestOutageWarningNamesTheRegionThatTheAttendeesUsed`, with all, some and none of the attendees served. The first two fail without the fix. The tester's script passes, and so does its control.

**Cost.** None.

**Both regions listed them,** live and in the report, since a server sampled its guest cells with its own. It now keeps a separate part for each guest region, under that region's name and with its own as the host.
The console adds those to their region, and says how many use the fallback region, also when only the attendees have lost their servers (X4).
This costs one more report file for each run of such a server, with one more header field. Stored parts open unchanged, and keep their attribution. So do WHEP viewers while the guest cells are on standby.

`TestAttendeeInAFallbackRegionCountsOnlyInTheirOwn`, whose fixture now has that part, and `TestPageSpeakerAndProducerOutlastTheirRegion` on real processes.

**A second too much.** A restarted server has seen no frame of the second in which the outage began, so one played frame of reduced video counted as all of it.
The seconds at both ends of an outage now count by the attendee's frame rate in its last whole second. If its report begins with such a second, or it changed its layer in it, no rate is known and the old count stands.
`TestSecondOfReducedVideoBeforeAnOutageCountsByItsFrames`. `TestSecondOfReducedVideoThatBeginsAReportCountsByItsFrames` is marked.
