# X4: no fallback while only the attendees could not reach their servers

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** With all packets to a region's servers dropped, or its public uplink down, attendees had no audio for the whole outage.

**Cause.** The fallback region opened its guest cells only when it heard no coordinator of that region. Being heard on the backbone says nothing about the attendees' path.

**Fix.** The attendees' arrival is the evidence: guest cells on standby admit them ([X2](x2-fallback-strands-attendee.md)). A probe's hint then names the
unreachable region, so the attendee takes only its group from it. While guests are present, their group count is announced to their region, which keeps as many groups.

**Test.** `TestAttendeesUseTheFallbackRegionWhileTheyCannotReachTheirServers`: no audio before, and over 99% from 5 s after the start of the outage now.

**Cost.** Those attendees keep dialing their own region, and have no backup in the fallback region.

## Two floors

**Found by** campaign seed 6000037 and two random workloads, as `egress_cap` for up to 11 s after a restart of a region or the loss of two of its servers.

**Cause.** The guest account and the region's own each minted the whole floor.

**Fix.** The two coordinators already exchange announcements, which now carry their region's attendee count. While both have attendees, the guest account mints
its share of the count, from 30% to 70% ([n-fallback5](n-fallback5-lone-guest-loses-main-video.md)), and the region's own the rest. Credit needs no change, since each side's counts only above the whole floor.

**What failed.** Half for each kept the cap too, but turned the workload with 31 of 372 pages in the fallback region into an `audio_stall`.

**Test.** `TestRegionThatIsSplitBetweenItsServersAndItsFallbackRegionUsesOneFloor`: over the cap for 19 to 20 of 24 s before, and never now.

**Cost.** The second floor paid for audio. In a workload of 95 attendees on weak uplinks, audio during the split fell from 99% to about 93% for 8 s.

## The floor of a failover

**Found by** random workloads, such as 2000013, as `egress_cap` in the windows that span a failover or the start of a split.

**Cause.** Windows count the floor 4 s in advance. An idle guest account minted all of it, although the region's own servers were spending the same. A restarted server also took the floor of its downtime, which the guests had spent.

**Fix.** The announcements also carry how much of the floor each side really uses, and the other side mints at most the rest, down to a tenth. Egress that ample credit pays for does not count, so a large meeting fails over as before.
A server that hears of guests takes no floor for its downtime.

**What failed.** Giving the guests 90% while nobody is at home. It kept the picture of 40 server-fed attendees until the return, and then cost them more of it than before (10% to 30% instead of 45% to 60% for 4 s).

**Test.** `TestFailoverToTheFallbackRegionKeepsTheCap`: 15 windows before, and none now.

**Cost.** In a region that needs its floor, the picture returns about 3 s later after a failover. Audio was unchanged for 40 server-fed attendees, and that workload's stall lasts 13 s instead of 11.

## Newcomers

An agent now asks by HTTP first ([n-region2](n-region2-agent-waits-for-the-fallback-region.md)), which waits in no queue of handshakes.

## What remains

- In a partition neither side can tell whether the other is sending, and a fallback region must assume that it is not, or a failover would have no budget. Halving both floors
  for good would fix that, and halve what the floor carries. `TestSplitRegionUsesOneFloorWhileItsFallbackRegionIsCutOff` is marked.
- The two accounts learn of a split, and of each other's share, a few tenths of a second apart. [n-weak1](n-weak1-egress-cap.md) divides what both had minted before it.
- A page that is new cannot tell such an outage from a queue of handshakes, and waits 15 s. Firefox's HTTP requests wait in that queue too. `TestNewPageUsesTheFallbackRegionWhileItCannotReachItsServers` is marked: its pages get audio 20 s after they join.
- A direct viewer is fed by the fallback region's own cells while the guest cells are on standby, and so is charged to that region.

The console names a region that is served this way ([n-report1](n-report1-report-denies-fallback.md)).
