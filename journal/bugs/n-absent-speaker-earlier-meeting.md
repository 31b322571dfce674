# An absent speaker kept an earlier meeting, and every later backup, at status 3

**Found by** a tester (a model) of the fix of S11.

**Symptom.** A speaker was on stage at Go live, with their program closed. Once the next meeting was open, neither remedy in the warning worked.

**Cause.** Only a removal in the meeting's own log accepted the loss, and that log takes no command after the switch. An unfinished epoch had the same mistake.

**Fix.** Export and backup also count a removal in another meeting's log that is later than the meeting's last command. A listing has only pseudonyms, and only of the meeting's own speakers.

To excuse all speakers at the switch was rejected: a closed program looks like one that captured offline, which is S11.

**Cost.** The removal also bars the speaker from the later meeting. A listing reads all control logs. Such a meeting of 1203d532 gives 3 after the upgrade until that removal.

**Test.** `TestRemovalFromALaterMeetingAcceptsTheLossOfASpeaker`.
