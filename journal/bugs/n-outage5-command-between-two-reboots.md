# n-outage5: a command between two reboots of a cut-off region (the checker's error)

**Found by** the campaign, in seed 6000010.

**Symptom.** `on_air_not_exported` for 1.4 s before a move backstage. The export names those frames as withheld, exits with 1, and has them with `--include-withheld`. The lost disks play no part.

**Cause.** All servers of another region reboot while it is cut off, one takes the command, and all reboot again before the link returns. No clock of that time was compared with one that the speaker's is compared with.
The notes only show that the command followed the first reboots by at least the uptime. Had those taken 1.6 s less and the second ones 1.6 s more, every file would be equal except for wall clocks, and those frames would be backstage.
Wall clocks can step at a boot, so they do not decide what was on air. The promise has always excluded this, and the checker knew it only for a speaker who is out of contact.

**Fix.** The checker excuses a frame if the export names it, and it precedes a command of another region than the one that saved it. All servers of that region must have been down at once before the frame, and again after the command,
within one cut between the two regions. Seed 7004899 has the same cause. The relay is unchanged.

A first version did not require the cut, and accepted a rolling restart. A reviewer (a model) found that.

**Cost.** None.

**Test.** `TestFramesBeforeACommandAreWithheldOnlyBetweenTwoRebootsOfItsCutOffRegion` removes each condition in turn. `TestExportNamesFramesBeforeACommandBetweenTwoRebootsOfACutOffRegion` has the seed.
