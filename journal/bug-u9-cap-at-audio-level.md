# U9: A large meeting that stays at audio exceeded 25%

**Found by:** `bench workloads`, in the simulator, seed 70324.

**Symptom.** 38% egress among 1,494 attendees whose uplinks carry little more than audio. Every window is within the floor.

**Cause.** The balance for a start assumes full video, so the limit of the whole meeting never applied. The floor paid for single attendees'
picture, for the rescues that packet trains cause below a relay, and for shallow audio trees.

**Fix.** The limit is finite once a region of a large meeting has relied on its floor for 4 s. Video for single members then stays within
the cap's share of delivery, relays are not measured again, and audio trees grow deeper. 1,000 attendees on 500 kbit/s went from 29.9% to
26.6% with the first two changes, and to 23.4% with all.

**What remains.** Seed 70324 still has 37%, and an `audio_stall`. Over half of it is behind symmetric NATs, where a copy of the audio costs up
to 2.6 times its payload ([U7](bug-u7-floor-carries-less-audio.md)). The estimate of what video can earn now subtracts that audio, which raised
the seed's audio from 57% to 60% and left its egress.

**Test.** `TestLargeMeetingWhoseUplinksCarryOnlyAudioKeepsTheCap`.
`TestLargeMeetingOfAudioWithHalfBehindSymmetricNATsKeepsTheCap` is marked as expected to fail.

**Cost.** Audio takes more hops there. Its share on time did not fall, also with speakers 140 ms away.
