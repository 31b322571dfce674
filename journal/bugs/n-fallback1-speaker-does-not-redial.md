# n-fallback1: with one home server back, a speaker never dialed the fallback region again

**Found by** a tester (a model) of the operator's tools, from a reviewer's lead.

**Symptom.** After a rolling restart of the fallback region, "Saved up to" stopped for good, although four servers were ready.

**Cause.** The speaker dialed the fallback region only while no home server answered, but kept its sessions until two did. A lost session in between was not replaced.

**Fix.** One state, `isRegionLost`, decides both. It costs nothing.

**Test.** `TestSpeakerKeepsSavingInTheFallbackRegionWhileOneServerOfItsOwnIsBack`.
