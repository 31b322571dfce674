# C4: the search cut off the exact match

**Found by** a tester (a model) of the previous round.

**Symptom.** `li@` was not among the 20 results, and nothing said that there were more.

**Cause.** The results were not ranked before they were cut.

**Fix.** Since 3e9d211 the exact match comes first, and a header tells of further ones.

**Test.** `TestSearchPutsTheExactMatchFirstAndTellsWhatItOmits`.

**Cost.** None.
