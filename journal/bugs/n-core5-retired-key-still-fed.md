# n-core5: peers fed a client whose signing key was retired

**Found by** a tester (a model) of the live core and access.

**Symptom.** A modified client with a link of the retired key got all audio from a peer for the 120 s of the run.

**Cause.** Cells audited their members' consumers only in a meeting with removals. A link between attendees outlives the servers' reopening.

**Fix.** A deployment with a retired key counts as one with a removal. A retirement reopens every server, so each member joins again and is audited 4
s later, by a cell that the client cannot join.

**Test.** `TestPeersStopSupplyingAnAttendeeWhoseKeyIsRetired`.

**Cost.** In every later meeting of that deployment, each join costs one `ConsumerList` in each direction. A consumer that is in another cell by then
loses that supplier.
