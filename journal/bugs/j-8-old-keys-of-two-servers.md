# J-8: two servers confirm each other's old keys

**Found by** a review (by a model) of the journal.

**Run.** On real processes in a live meeting, the keys of two of three servers were replaced in the files, and those two kept running with the old ones. The third started with the
new files and an empty disk. It published the old keys, linked to both, and logged that a stolen server must be retired.

**Verdict.** Real, and as designed. Honest servers [keep their keys until the meeting ends](../decisions/key-replacement.md), and nothing tells them from stolen ones.
The threat model trusts the holder of a server's key, and its response to a theft in a live meeting is `retire-server`. No promise is broken, so nothing changed and no test is marked.
