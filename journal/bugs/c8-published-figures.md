# C8: Published figures were better than their reports

**Found by:** A tester (a model) of the previous round, by reading.

**Symptom.** Runs were told the audience, 3,270 attendees per core counted those who had not joined, a missed target was not marked, and the
best SFU was understated.

**Cause.** The figures were not derived from the reports by their definitions.

**Fix.** Since 3e9d211 the relay is told no audience. The pages give 3,010, 5.9 points and 236, mark the miss, and say which older runs were
told the audience.

**Test.** None: this is text. It was compared with the corrected values.

**Cost.** None.
