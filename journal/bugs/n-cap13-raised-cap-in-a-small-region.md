# n-cap13: a cap of 200% does not give a small region all video

**Found by** a tester (a model), on real processes.

**Symptom.** Of 20 attendees whom only servers feed, 10 have main video at 200%, and all at 1000%. The simulator has 52% and over 99%.

**Cause.** The raise was minted as ordinary credit. That counts only once it has passed the floor of a whole window, so servers sustain little of it until it is about four times the floor.

**Fix.** A server also keeps the sum of the credit that it has minted for the raise. That part counts at once beside the floor, as far as the server still holds it, if that is more than the usual
formula gives. The manual and the console had always described the raise as an addition. Without a raise the account is the same, bit for bit.

**Test.** `TestCapOf200PercentGivesASmallRegionAllVideo` has lost its mark, and now has 8, 11, 20 and 40 attendees.

**Cost.** Under a raised cap, a region's limit is the floor plus the raise, where it was the greater of the two.
