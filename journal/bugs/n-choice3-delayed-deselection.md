# n-choice3: a deselection of "servers only" that waited in a paused server undid a later selection

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** After two changes during one pause, all servers had the deselection, so a page on another origin shared.

**Cause.** The server dated the choice after its pause, and the latest one is copied to all.

**Fix.** A server refuses a deselection that can have waited out a pause. The page repeats it only while it is the user's choice. A selection is always taken, since it only restricts.

**Cost.** A deselection reaches such a server 1 s later. A delay in the network is not seen.

**Test.** `TestDeselectionOfServersOnlyThatWaitedInAPausedServerIsRefused`.
