# n-export4: an attendee lost the picture 10 s after the last fault

**Found by** the campaign, with the seeds 1000723, 1004524 and 1200309.

**How it showed.** From 10 s after the last fault, one attendee had a picture for 20 to 49% of the time. The campaign expects 50%.

**Cause.** At that time a group returns to its recovered server, whose income follows a second later. The overbooked cell takes main video from the member that
joined last. Its picture then needs room, and the cheapest stripe to displace was that member's own thumbnails. The tracker gave up on a victim of the
same member, so the member fell to audio, and waited for a retry and a key frame. In 1200309 the same change ends a wait of 3 s.

A reduced form of 1200309 showed a second cause. A small group's weight was at least that of one copy, but a member on TCP counted toward that minimum.
The server then had no income for the copy of the other two, and refused their rescues, while its siblings used a third of theirs.

**Fix.** Audio and the picture may displace their own member's other video. The minimum weight applies to the members that peers can supply.

**Test.** `TestMemberThatLosesMainVideoKeepsThePicture` and `TestSmallGroupClaimsACopyBesideItsServerFedMember`. `TestEveryAttendeeRegainsThePicture` replays the seeds.
The first two no longer reached the bug after other changes, so the fix was also applied to the commit at which they failed. Both then passed.

**Cost.** None known.
