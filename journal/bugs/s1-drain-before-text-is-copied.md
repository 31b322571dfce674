# S1: Replacing disks in turn lost confirmed questions

**Found by:** a tester (a model) of the operator's tools.

**Symptom.** `drain`, an empty disk and a start for each of three servers left 13,299 of 30,000 confirmed questions. Every command exited 0.

**Cause.** `drain` compared chunks and control logs, and not the text logs.

**Fix.** Each sibling reports the vectors of its text files. It must have every record that any server of the region held at the start of the check.

**Test.** `TestDrainWaitsForASiblingThatLacksText`.

**Cost.** A drain waits for a refill of the text. The `takeover` reply has the new field `text`.
