# C15: the search missed connected people

**Found by** a tester (a model) at the start of this round.

**Symptom.** "No connected participant matches" for `zoe` and Zoë, and while a region did not answer.

**Cause.** The comparison kept accents, and ignored failed requests.

**Fix.** Since 3e9d211 the console counts the servers that did not answer. The search and the report's filter now ignore accents.

**Test.** `TestSearchIgnoresAccents` and `TestSearchPutsTheExactMatchFirstAndTellsWhatItOmits`.

**Cost.** None. Letters without a decomposition, such as ø, still have to match.
