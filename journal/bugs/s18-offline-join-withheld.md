# S18: the end of a talk was withheld after a join without a server

**Found by** a tester (a model) of the clients.

**Symptom.** A page that was open, lost its network and then joined had 2 to 4 s withheld, although nothing rebooted.

**Cause.** A page that waits for Join after an earlier visit has no epoch, so no server noted its clock. Its offline epoch was then ordered only against the other page loads.

**Fix.** A program that stands by always pings with an offline epoch without frames, whose readings the servers note. Each run of a page has a random boot ID, so the
link from that epoch to the one of the join is exact.

**Rejected.** A boot ID for all page loads of one boot. `performance.timeOrigin` comes from the wall clock, so two loads share no monotonic clock.

**Cost.** A waiting page writes its epoch log once a second, and the servers note its clock every 10 s.

**Test.** `TestJoinWithoutAServerIsLinkedToAClockReading`.
