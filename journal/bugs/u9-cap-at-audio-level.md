# U9: A large meeting that stays at audio exceeded 25%

**Found by:** `bench workloads`, in the simulator, seed 70324.

**Symptom.** 38% egress among 1,494 attendees whose uplinks carry little more than audio. Every window is within the floor.

**Cause.** The balance for a start assumes full video, so the limit of the whole meeting never applied. The floor paid for single attendees'
picture, for the rescues that packet trains cause below a relay, and for shallow audio trees.

**Fix.** The limit is finite once a region of a large meeting has relied on its floor for 4 s. Video for single members then stays within
the cap's share of delivery, relays are not measured again, and audio trees grow deeper. 1,000 attendees on 500 kbit/s went from 29.9% to
26.6% with the first two changes, and to 23.4% with all.

Seed 70324, with over half behind symmetric NATs, still had 37%: its balance of 100 MB paid for 650 kB/s of audio rescues. A region that has
relied on its floor for 4 s now gets none of the balance, if peers supply at least 100 and a third of the server's attendees. That workload has
24.4%, and 24.0% and 23.5% on two other seeds. Without such a mesh, each cut would lower the delivery as much. A condition on the egress share
instead left 26% to 29%, since a speaker's outage lifted it.

**Test.** `TestLargeMeetingWhoseUplinksCarryOnlyAudioKeepsTheCap` and `TestLargeMeetingOfAudioWithHalfBehindSymmetricNATsKeepsTheCap`.

**Cost.** Audio takes more hops there. In seed 70324, refused rescues cost those in the mesh 1 point of their audio, and the others gain 2.
Its `audio_stall` is unchanged, and of the kind of [U7](u7-floor-carries-less-audio.md).
