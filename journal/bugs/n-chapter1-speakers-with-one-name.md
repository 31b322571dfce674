# n-chapter1: two speakers with one name share a chapter

**Found by** a tester (a model) of the clients.

**Symptom.** Consecutive turns of two speakers named Alex got one chapter.

**Cause.** The chapter's title identified the speaker.

**Fix.** The speaker ID and the subject do.

**Test.** `TestSpeakersWithOneNameHaveTheirOwnChapters`.

**Cost.** None.
