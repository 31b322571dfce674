# S17: going live after an upgrade withheld the earlier programme

**Found by** a tester (a model) of the operator's tools.

**Symptom.** df5f54c had recorded a meeting with `start_live`. After the upgrade and Go live, the export had none of those frames.

**Cause.** Version 1 does not store `start_live`, so the export infers it from the absence of a `GoLive` entry. It counted the entry from after the upgrade too.

**Fix.** Where version 1 aired anything, only its own entries count for its sources.

**Cost.** None.

**Test.** `TestGoLiveAfterAnUpgradeKeepsTheProgrammeThatStartedLive`.
