# n-caption5: an outage of the captioner reordered the exported lines

**Found by** a tester (a model) of the clients.

**Symptom.** After 20 s offline, the line in progress was exported 20 s late, after later ones, and another line 9 s late.

**Causes.** The export dated each stage of a growing caption by the arrival of its post, so a delay read as slow typing. And a request that waited for its connection had an outdated age.

**Fix.** The page sends the time from a line's start to its last word, which dates the stages. It repeats a post once if that took over 1 s, and the earliest start of such a line's posts counts.

**Cost.** One optional field in the request and the record. A line that first arrives over 50 s after its start is still dated 50 s before that.

**A regression,** which another tester (a model) found. The page gave a failed post up as a mere repetition whenever the line had its confirmed text again, although a post with an erased word could be stored.
It now records whether any post since the confirmation had another text.

**Test.** `TestWordThatIsErasedWhileItsPostIsUnconfirmedIsRemoved`, `TestOutageOfTheCaptionerDelaysNoCue`, `TestCaptionThatWasDelayedInTheNetworkIsRepeatedWithItsAge`.
