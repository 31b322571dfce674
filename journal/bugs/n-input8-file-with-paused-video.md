# n-input8: attendees miss parts of a file whose video pauses

**Found by** the script of a tester (a model) of the clients, after the fix of the last picture before a pause.

**Symptom.** ffmpeg 9 sends a file with `-re`, and attendees get 2 or 3 of its 4 slides. By WHIP without `source=file`, the export can lack a scene and exit with 0.

**Cause.** Measured on the output of ffmpeg 9.0.2: it sends all audio of a pause at once, 3 s ahead, and then nothing until the next picture is due. Each burst looks like a backlog that has caught up.
With that pattern in the simulated studio, the first burst is published up to 3 s after its live time, and the pictures of each later scene are recorded within 2 ms, up to 3 s after their sound.

**Open.** No fix was tried.

**Test.** `TestFileWhoseVideoPausesIsLiveAndSynchronized` is marked. No test shows the variant by WHIP.
