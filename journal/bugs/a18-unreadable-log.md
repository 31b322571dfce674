# A18: an unreadable control log counted as empty

**Found by** a tester (a model) of access and commands.

**Symptom.** After a slow or denied read, a removed speaker aired and a removed producer ended the meeting.

**Cause.** The start had a timeout, and a read error was treated as a missing file.

**Fix.** Since 3e9d211 such a file counts as damaged, and the server catches up from the others first.

**Test.** `TestUnreadableLogIsNotEmpty`. On real processes, 0 frames were heard, and the producer got 403.

**Cost.** A start with a hung read takes 3 s longer.
