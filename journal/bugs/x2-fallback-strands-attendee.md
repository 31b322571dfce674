# X2: an attendee stayed in the fallback region for good after an outage of its own

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** With a fallback region, an agent whose network was down for 17 s, or whose office's line for 3 s, never played again.

**Cause.** An attendee cannot tell the loss of its region from that of its own line, so it changed to the fallback region. The cells there were closed: they
ignored its dials, and answered its probes. Each answer counted as contact, so it never changed back. The cells stay open for 20 s after a start, which
covered all tests.

**Fix.**
- Guest cells never close. While the region has a coordinator they are on standby: they admit, assign that region's table, and report the health
  `Congested`, so the attendee moves as soon as a server of its own answers. This is also the fix of [X4](x4-home-servers-unreachable.md).
- Only a probe reply with a hint counts as contact. A server that is not ready gives none.
- An attendee without a server in the fallback region probes its own region too, since both may be down. It waited 15 s for that.
- A guest cell ignores a token of another meeting. Two refusals stop an attendee, and its own region may run that meeting.

**Not chosen.** Closed cells that answer nothing. That fixes X2 with a wait of up to 15 s, and leaves X4.

**Tests.** `TestAttendeesWithAFallbackRegionPlayAfterAnOutageOfTheirLine` and `TestAttendeeWithAFallbackRegionPlaysAfterALongOutageOfItsNetwork`.

**Cost.** After an outage of its own, an attendee can be fed from the fallback region for a moment. The guest account has a floor of its own, so a region whose
attendees are split between both can use two floors, as it already could in a partition. The checker knows only outages of servers, and counts those packets
as `cross_region_peer`, as it did before; the tests bound their time instead.

## A fallback region that is cut off from the home region

**Found by** a tester (a model) of the first fix. 1203d532 has it too.

**Symptom.** The link between the two regions is cut, and then an attendee's network for some seconds. It played nothing until the link returned.

**Cause.** The fallback region hears no coordinator of the home region, so its guest cells are open and assign their own table. Only they started a return,
and an attendee whose primary answers never probed its own region.

**Fix.** Such a cell says so in each `Status` (`IsHomeUnreachable`). The attendee then probes its own region's servers in turn (`home_search.go`), and after an
answer moves there as in any move: the primary stays until the new one answers. With audio it first waits 2 s, in which a fallback region that does hear the
home region clears the flag and moves the groups in turn as before.

**What failed.** The age of the newest manifest does not show missing media, since a server without speakers signs empty manifests. The arrival of audio does.

**Test.** `TestAttendeesLeaveAFallbackRegionThatIsCutOffFromTheirOwn`: no audio before. Now it returns within 2 s of the repair, or within 5 s if the fallback region has a speaker.

**Cost.** One optional byte in `Status`. While a region is lost, each of its attendees probes one of its servers every 1 to 2 s on UDP, and on TCP with a backoff up to 30 s,
so after a long outage a page can take that long for each server that is still down. In a partition an attendee gets what its own region has, as without a fallback region,
unless all speakers are on the other side ([n-fallback6](n-fallback6-return-to-a-region-without-media.md)).
