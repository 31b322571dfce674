# J-32: newcomers lose their audio again in a join storm

**Open. Found by** a developer (a model), in the simulator: [Those who play keep their audio](../decisions/audio-before-newcomers.md).

**Symptom.** Newcomers whom only servers reach are admitted on credit. When their audio has replaced the video that earned it, the latest lose their audio again.

**Cause.** The floor carries about 170 such attendees ([U7](u7-floor-carries-less-audio.md)). Any more depend on credit, which can end.

**Not fixed, and no new attempt was made.** Admitting no more than the floor carries would end it, but would refuse audio to the 5% on TCP in any region of over 3,400.

**Test.** None is marked, because two simulated storms did not show it. With 600 newcomers without UDP beside 160 pages, and 1,800 beside 120, the number with audio never fell in 16 s.
A second speaker does cost such attendees their audio; see [U7](u7-floor-carries-less-audio.md).
