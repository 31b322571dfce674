# X8: a dead connection disconnected the encoder that had replaced it

**Found by** a tester (a model) of the clients.

**Symptom.** An RTMP connection hung in its first second, and a second encoder took over. 10 s later the second was disconnected.

**Cause.** A connection became the publisher at its transcoder's first output, which for the dead one was the flush at its timeout.

**Fix.** Publishers are numbered when they connect, by any protocol. None replaces one with a higher number.

**Test.** `TestOlderConnectionDoesNotReplaceANewerOne`.
