# n-operator9: new keys for all servers silence a region

**Found by** a tester (a model) of the operator's tools.

**Symptom.** After `replace-key` for three servers and one reload, every attendee loses 5 to 8 s of audio. The recording is whole.

**Cause.** The servers reopen 5 s apart. A participant learns a new key only from a server that has reopened: a speaker every 10 s,
and an attendee after a delay that doubles. Either can lose all three servers first.

**Tried.** A speaker that lacks a server now fetches the deployment every second. That stays, and 1 of 3 runs still had the gap.
Asking a random server of the region first left it in 2 of 8 runs. That was undone: a deployment has no version, so a participant
could return to the old keys.

**Fix.** Servers split such a reload into steps that each replace one server's keys, in the deployment's order. The next step begins 12 s after every
server that answers has published the last one, or after 72 s.

**Test.** `TestSpeakerThatLacksAServerFetchesTheDeploymentOften`, and `TestReplacingAllKeysInOneReloadCostsNoAudio`, which allows
only the skips of a descheduled attendee (n-tests1). Without the steps, it lost 516 to 581 chunks in 8 of 8 runs.

**Cost.** Three servers take about 75 s instead of 45 s, and an old key is valid until its step. A restart applies all new keys at once, so a
server that restarts meanwhile has no link to those with old keys. A speaker sends one request a second while a server of its region is down.
