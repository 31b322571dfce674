# W17: diagnose blames a distant link

**Found by** a tester (a model) who followed the manual.

**Symptom.** `diagnose` blamed a distant server that was down for an attendee with full video.

**Cause.** Every problem of a link or a speaker counted as a possible cause for every attendee.

**Fix.** A link to another region counts only if a speaker on stage is there, and it loses packets or was the last link to that region. A speaker counts only on stage. The backup's advice, the row's other half, is fixed with S5.

**Cost.** None.

**Test.** `TestOnlyProblemsOnThePathOfOnAirMediaAffectAttendees`.
