# n-relay1: attendees with a lossy primary and a lossy backup never reached the third server

**Found by** a model that read the fix of n-failover2.

**Symptom.** With 35% loss from two of three servers, two real agents stayed on the first for the whole 60 s, with almost no main video.

**Cause.** An attendee compares its primary only with its assigned backup. With several groups, each server is the backup of another's group. On TCP,
the loss causes failovers that reach the third server. A region with one group on UDP had neither.

**Fix.** There, a third server replaces a backup that has lost 4 of 32 answers, for 20 s and at most once a minute. The usual verdict then moves the group to its
backup, and a second verdict to the third server. The real agents were there within 26 s. In 35 of 36 simulated runs with 20% to 60% loss, attendees had at least
94% of the main video from 35 s on. In the other, the attendee moved after 23 s, and still had no main video 50 s later. Its own quality hold of 64 s is the probable cause.

**A first version was worse.** It required one prompt answer of the backup, so members of an office with a full line dialed the third server too. On seed 2 of
`narrow_office.yaml`, audio fell from 95% to 75%. A trial now requires 20 prompt answers without a late one, and none starts on seeds 1 to 6.

**Test.** `TestAttendeesReachTheThirdServerIfPrimaryAndBackupLosePackets`: no main video without the fix.

**Cost.** An attendee whose own link loses 15% without a queue makes two more handshakes a minute, and fetches the deployment during each trial. If the third server
is down, it has no backup for 2 s of each minute: 99.83% of the audio instead of 99.91% at 40% loss.
