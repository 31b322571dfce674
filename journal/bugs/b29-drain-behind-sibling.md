# B29: a drain accepted a sibling that lacked the recording

**Found by** a tester (a model) of the operator's tools and one of storage.

**Symptom.** `drain` exited with 0 while a sibling that was cut off held none of the meeting.

**Cause.** `recording_stale` tells only whether a server has reconciled once since its start.

**Fix.** The drain takes the union of the region's durable chunks, of all meetings, and waits until each sibling holds it. The
siblings must also have links to each other.

**Test.** `TestDrainWaitsForASiblingThatLacksChunks`.

**Cost.** In a live meeting a drain waits for the writes in flight.
