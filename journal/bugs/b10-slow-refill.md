# B10: a refill was too slow for the 60 s promise

Found by a tester (a model) of the previous round.

**Symptom.** A server that had been down for 6 minutes refilled at 7 MB/s, so two later disk losses cost over 2 minutes.

**Cause.** Repair used small bursts of datagrams.

**Fix.** A large backlog is copied as whole segments over HTTP, chunks with one copy first.

**Test.** `TestRecordingSurvivesTwoLostDisksAfterAServerWasDown`. The original case refills 800 of 800 MB and loses nothing.

**Cost.** Servers need a route to each other's URLs.
