# n-second4: an on-stage speaker's still slide was withheld after an offline start

Found by a tester (a model) of the later fixes to saving and commands.

**Symptom.** A speaker's program restarted while cut off and showed a still slide. After it connected, viewers got audio and no video.

**Cause.** A regression of 5667cfe (n-saving1): all repeated content from before the first feedback counted as backstage.

**Fix.** The feedback to a program without a live epoch has the time since the server learned of the speaker's last move on stage
and of going live. Only older content is withheld.

**Test.** `TestOnStageSlideOfAnOfflineEpochIsRepeatedOnAir`.

**Cost.** Four optional bytes in that feedback. A server that has restarted counts from its restart, so an older slide still waits for the encoder's next key frame.
