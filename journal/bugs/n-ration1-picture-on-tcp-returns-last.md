# n-ration1: attendees on TCP regain the picture after the others

**Open. Found by** a tester (a model) of the fix of [M3](m3-pause-of-all-servers-with-many-seeds.md), as about 2 s. With 60 of 400 simulated pages on TCP, they lack 3.8 s more of it than the others.

**Cause.** After a pause, the ration sends copies for single members last, since they earn less than they cost. M3's journal has the attempt to favor those members' audio, which delayed everybody's video by up to 3 s.
None was made for their picture.

**Test.** `TestPagesOnTCPRegainThePictureWithTheOthersAfterAPause`, marked as expected to fail.
