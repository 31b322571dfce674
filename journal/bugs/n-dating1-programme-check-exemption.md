# n-dating1: the checker excused a programme that showed the wrong speaker

**Found by** a review (by a model) of the exemption that was made for the campaign's seed 1001802.

**Symptom.** That seed was a false positive. A local speaker had the picture for four frames from 0.987 s. A distant speaker's key frame of 0.982 s then
replaced it, which the overloaded region did not play as main video. One programme cannot hold both. But the exemption also passed a programme that lacked a
key frame in the middle of an undisputed turn.

**Cause.** It applied whenever the programme had another speaker's key frame from the preceding 750 ms, so the export's own output was the evidence.

**Fix.** Attendees must also have had that other speaker's thumbnail as their picture in the following 750 ms. The seed still passes.

**Test.** `TestProgrammeWithAnotherSpeakersPictureIsAViolation`. `TestProgrammeFollowsTurnsThatEndAbruptly` now has the seed.

**Cost.** None.
