# n-core7: attendees moved without end while the subnet maps differed

**Found by** a tester (a model) of the live core and access.

**Symptom.** Twelve agents joined about 580 times in 20 s. In the regression test one attendee moved 219 times in 20 s and played no main video.

**Cause.** Each cell hashes the site's name in its own map, so two cells each named the other as the primary. The attendee followed every correction.

**Fix.** An attendee follows two changes of its group at once, and then one a minute. Splits, merges and the moves of a group are not limited. Letting
a cell keep whoever arrives was rejected, since an attendee whose address has changed must join its new site's group.

**Test.** `TestAttendeeStaysWhileTheSubnetMapsOfTheServersDiffer`.

**Cost.** While the maps differ, such an attendee still moves once a minute. It may stay in the wrong group for a minute afterwards.
