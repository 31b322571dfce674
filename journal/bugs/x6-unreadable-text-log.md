# X6: One bad block of a text log silenced a server's captions and polls

**Found by:** a tester (a model) of text and the replay, and a reviewer's test.

**Symptom.** With one unreadable block, or with failing writes, the server stayed ready, its attendees got no text, and no alert fired.

**Cause.** A read error failed every use of the log. A sender repeated one query until the receiver's disk had the record, and sent nothing newer meanwhile.

**Fix.** An unreadable block is damage, as in a segment. With a wholly unreadable file the log runs in memory, and never replaces that file until it has read it. A sender's next query carries the newer records. A failed append is truncated and repeated, so a nearly full disk needs no room for a rewrite. `recording_healthy` is 0 while a text log fails.

**Test.** `TestServerWithAnUnreadableFileGetsAllRecordsAndKeepsTheFile` and `TestServerWhoseWritesFailGoesOnReceivingRecords`.

**Cost.** A server with failing writes gets captions up to 200 ms later.
