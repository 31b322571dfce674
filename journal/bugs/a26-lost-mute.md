# A26: a lost mute took three crossings

**Found by** a tester (a model) of access and commands.

**Symptom.** With its datagrams lost between the regions, speech was heard for three crossings of 169 ms.

**Cause.** The entry was sent once. The repair took a heartbeat, a request and an answer.

**Fix.** The issuer repeats a command that takes a speaker off air every 40 ms, until it is confirmed or for 2 s. Each sibling sends it once too,
which covers an issuer without that link.

**Test.** `TestMuteWhoseDatagramsAreLostTakesOneCrossing`.

**Cost.** About ten more small datagrams for each distant server and command.
