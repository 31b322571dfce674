# U4: Rescues filled an office's line for good

**Found by:** `bench workloads`, in the simulator, seed 70022.

**Symptom.** When the relays of an office of 300 on 7 Mbit/s vanished, it lost a third of its audio and nearly all video to the end.

**Cause.** Every member asked the servers, which sent over 20 MB/s. The line dropped the next copy and the directives too. Resends,
refusals, faults and further copies then kept it full.

**Fix.** A cell counts what a public address loses. While that is much, it sends only first requests for audio and the site's own copies,
with few refusals, and ignores reports of starving suppliers on that LAN. A member also tells its consumers of a gap in the audio, and that
it asks for them. The seed then had 99.8% of its audio instead of 73.5%. A token bucket for each site had reached 92%. Longer backoffs
changed nothing, and a fixed limit on audio copies made a whole office wait. [U12](u12-very-large-office.md) remains.

**Test.** `TestLargeOfficeOnANarrowLineOutlastsItsRelays`.

**Cost.** Such an office regains its video later than its audio, by 10 s or more.
