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

**Open.** A tester (a model) cut the link between the two regions, and then an attendee's network. The fallback region hears no coordinator of the home region, so its guest cells are open and not on standby. An attendee whose primary answers never probes its own region, and plays nothing until the link returns. 1203d532 has this too. No fix was tried, and no test is marked.
