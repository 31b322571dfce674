# n-split1: a few attendees in the fallback region take the floor from the audio of those who stay

**Found by** a tester (a model) of live delivery.

**Symptom.** 69 WHEP viewers and 6 agents played in one region. While the agents used the fallback region, they got main video, and the viewers lost 7% to 11% of their audio, at an egress of 9 of 16 Mbit/s.
With 45 viewers none was lost during the split. Two runs for each build, on a loaded machine, do not show whether the division of the unspent floor adds to that.

**Cause,** from reading. `computeGuestFloorShare` gives any guests at least 30% of the floor, whatever audio the home servers carry.

**Open.** No fix was tried at first. A smaller share would undo [n-fallback5](n-fallback5-lone-guest-loses-main-video.md) unless the announcements also carried each side's audio.

**Test.** `TestFewGuestsOfTheFallbackRegionLeaveTheOthersTheirAudio` was marked. With 6 of 150 as guests the region has 71% of its audio, and 69% without the division of the unspent floor.

**Since then** the guests' least share [falls to 8%](../decisions/server-selector.md) while their region needs the floor. With that and the allocator, 70 who stay keep their audio on two seeds, and 150 on two of three.
The third has 94.6%, which is not traced.
