# n-campaign3: small groups never receive main video

**Found by** the campaign: seed 1600832 on 0cc551c, with no fault. 9acb7ff gives the same share.

**How it showed.** With `cells.max_group_size` 3, a region's 40 attendees were in eight groups. 30 of them were still at thumbnails after 60 s,
while the servers planned about half of the region's floor.

**Cause.** A group's mesh had the weight 10 for any size up to 10, as much as one attendee that only servers can supply. That gave a cell of eight
members 160 to 170 kB/s. One copy of all stripes costs 130 kB/s, and a promotion may book 76% of the allowance.

**Fix.** In a region with several groups, a mesh weighs 10 plus its members, up to 20. Meshes of 20 or more keep their weight.
The floor is still divided by weight, so enough small groups, or a higher bitrate, leave each with less than one copy.

**Test.** `TestSmallGroupsReceiveMainVideo`.

**Cost.** Beside meshes of fewer than 20 members, cells with server-fed attendees or direct viewers get a smaller share of the income.

**Open.** With `cells.max_group_size` 10, 96 attendees in 12 groups have audio and a picture, but no main video. The cap would pay for 12 copies once all play it,
but no cell's income pays for its first copy. With 400 attendees, a setting of 32 gives 97.7% of the main video, 64 gives 99.7%, and 100 all of it. The default is 2,500.

**What was tried.** A planner that splits no further below 32 attendees per group passes the test. But it overrides the operator's limit for one core, and the campaign's meetings
would no longer split into several cells per server, so their faults would go untested. Lending income between cells would change the budget of every meeting, and was not tried.

**Test of the remainder.** `TestTwelveGroupsOfEightReceiveMainVideo` is expected to fail.
