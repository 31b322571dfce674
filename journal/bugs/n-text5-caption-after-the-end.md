# n-text5: words after the end were in the captions

**Found by** a tester (a model) of the record of clients' requests.

**Symptom.** A server that had not heard of the end took a further revision of an open caption. Its words were in the export and the replay.

**Cause.** O8's fix judged a caption by its speaker's mutes, moves and removal, and not by the end.

**Fix.** Every post that arrived after the earliest end is withheld, with or without a speaker.

**Cost.** The servers' calendars decide, so one that is ahead of the ending server's loses that much of the last captions.

**Test.** `TestWordsAfterTheEndOfTheMeetingAreWithheld`.
