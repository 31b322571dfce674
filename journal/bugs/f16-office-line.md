# F16: An asymmetric or interrupted line split an office

**Found by:** A tester (a model) of live media, on real processes.

**Symptom.** Behind 16 Mbit/s down and 2 up, 3 to 7 of 20 had main video. After an outage of 1 s an office stayed on two servers.

**Cause.** The LAN's rate was taken from the internet uplink, and nothing returned an attendee to its assigned server.

**Fix.** [measured-sites.md](../decisions/measured-sites.md) and [cell-assignment.md](../decisions/cell-assignment.md), in 3e9d211. In both cases all now play from
one copy of 2.1 Mbit/s, on real processes.

**Test.** `TestShopWhoseLineFitsOneCopyHasMainVideo` and `TestOfficeTakesOneCopyAfterShortOutagesOfItsLine`. Neither was run on df5f54c.

**Cost.** Packet trains within each site.
