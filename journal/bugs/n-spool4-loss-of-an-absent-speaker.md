# n-spool4: a start that knew of a loss cleared an absent speaker

**Found by** a tester (a model) of the fix of n-spool1.

**Symptom.** A speaker was put on stage, went offline, and then began to publish on a full disk. After a crash and a reconnection the export exited with 0, with 0 of 479 audio frames.

**Cause.** Such a start only refrained from closing earlier epochs. No server knew of this one, and the connection counted as proof that the speaker had nothing.

**Fix.** The start reports the loss, by a mark in its report of earlier starts. The speaker is then unfinished until removed.

**Cost.** A loss in an offline start counts also if the speaker was backstage. The mark uses an existing field.

A start after the end takes its epoch (n-spool2) only once it has read the whole spool. Without that, n-spool2 had made an unreadable spool clear the speaker
(`TestStartAfterTheEndWithAnUnreadableSpoolClearsNoAbsentSpeaker`).

**Open.** If every spool file of such a speaker is unreadable, and the lost start was offline or the next one precedes the end, the export still exits with 0 until a later start has read them. That start would have to withdraw the mark, and reports only grow. It was not built.

**Test.** `TestStartThatKnowsOfALossDoesNotClearAnAbsentSpeaker`, whose unreadable case is marked.
