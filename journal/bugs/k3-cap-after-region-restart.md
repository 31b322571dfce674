# K3: A restarted region exceeded the cap

**Found by:** A tester (a model) of the previous round.

**Symptom.** `region-restart` had 29 windows over the cap.

**Cause.** A restarted server had forgotten its window, and met the handshakes of the whole audience.

**Fix.** In 3e9d211 income is conserved, a new server has part of its floor, and attendees spread their TCP dials
([egress-conservation.md](../decisions/egress-conservation.md)). A shortened run at full size has no violation, and all audio from 16 s.

**Test.** `TestEveryWindowHoldsTheCapUnderRandomFaults` restarts servers. `TestRegionOnWeakUplinksStartsAndRecovers` restarts a region of
1,000; on df5f54c such a region lacks audio but keeps the cap.

**Cost.** Audio returns about 6 s after the servers.
