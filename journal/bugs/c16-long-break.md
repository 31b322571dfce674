# C16: a break without frames was not shortened

**Found by** a tester (a model) of storage.

**How it showed.** A speaker left during a break of 40 s, and 10 s on air gave a programme of 50.6 s.

**Cause.** Two consecutive frames on air made the time between them count as on air, however long it was.

**Fix.** A pause of over 30 s between two frames ends a stretch.

**Test.** `TestBreakWithoutFramesIsShortened`. On real processes the programme lasted 11.5 s.

**Cost.** None.
