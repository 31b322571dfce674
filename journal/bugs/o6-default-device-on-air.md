# O6: the default devices went on air in place of the selected ones

**Found by** a tester (a model) who used the pages.

**Symptom.** After Camera off and on, or a reload, the first camera and microphone were open, whichever the speaker had selected.

**Cause.** Only the selection itself asked for an exact `deviceId`. Later requests gave it as an ideal value, which Chromium ignores.

**Fix.** Every request names the stored device exactly. If it is missing, the source stays off, and the page asks for another. Each tab keeps its own
selection. A device that is unplugged while it is on stays off through a reload, since the browser's next default would replace it.

**Cost.** A speaker whose stored device is gone, or whose browser has changed its IDs, must select one again.

**Test.** `TestSpeakerPageReopensTheSelectedDevices`.

**A regression of this fix,** found by a tester (a model): without the permission, Chromium refuses a missing stored device before any prompt and lists no other. The page now asks for any device, stops it unsent, and
tries the stored one again (`TestMissingStoredCameraDoesNotPreventThePermission`).
