# n-campaign4: a small subtree's main video displaces others' last picture

**Found by** the campaign: seed 1600232 on 0cc551c. 9acb7ff fails with the same faults.

**How it showed.** In an overloaded region, a group of ten moved to a restarted server. At a speaker switch 3 s later the budget could not pay for
a key frame of the picture of its five TCP attendees. One of them had a picture for 45% of the measured time.

**Cause.** A seed that reports a height of 2 had `SeedPriority` whatever the size of its subtree, because after a failover it joins before
its descendants. That exception never expired, so main video for five members, which earns less than it costs, outranked the picture.

**Fix.** The reported height counts only for 2.5 s after the seed joins the cell. The worst attendee's share is now 78%.

**Test.** `TestServerFedPictureOutranksMainVideoOfASmallSubtree`.

**Cost.** In a shortage, subtrees of fewer than six members lose video sooner. In this trial the region's main video on time falls from 28% to 17%.
