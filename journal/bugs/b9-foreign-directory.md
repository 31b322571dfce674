# B9: another deployment's directory was accepted

Found by a tester (a model) of the previous round.

**Symptom.** Its tombstone erased the region's recording, or its log ended the live meeting.

**Cause.** A directory did not name its deployment.

**Fix.** It names the authority key, and a server refuses another's before it changes anything.

**Test.** `TestDataDirectoryOfAnotherDeploymentIsRefused`. Both original cases pass.

**Cost.** After new keys or an upgrade, a server waits for most of its region.
