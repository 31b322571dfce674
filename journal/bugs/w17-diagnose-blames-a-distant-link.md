# W17: diagnose blames a distant link

**Found by** a tester (a model) who followed the manual.

**Symptom.** `diagnose` blames a distant server that is down for an attendee with full video. An export from backups alone has the meeting's name as its title.

**Cause.** Not examined. The backup's advice, the row's other half, is fixed with S5.

**Open.** No fix was tried, and no test is marked.
