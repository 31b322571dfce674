# n-drain1: `drain` fails if its server reopens for a reload

**Found by** a tester (a model) of the core.

**Symptom.** One second after a reload, 9 of 27 commands `drain REGION` exited with 1 for a closed connection, and left the region's restart half done.

**Cause.** The command polls while the siblings reopen, and took any failed connection for a stopped server. A reopening server has no listener for about 25 ms.

**Fix.** It repeats a failed connection once after 1 s, as a sibling's probe of the reopening lock does.

**Test.** `TestDrainOutlastsAReopeningButNotAStoppedServer`.

**Cost.** The drain of a stopped server fails 1 s later.
