# C3: a person with two browsers counted twice

**Found by** a tester (a model) of the previous round.

**Symptom.** 779 s present in a meeting of 551 s, and a peak above the number of people.

**Cause.** The report added up sessions.

**Fix.** Since 3e9d211 it takes the union of each person's spans of presence.

**Test.** `TestSeveralDevicesOfOnePersonCountOnce`.

**Cost.** Reports store the spans.
