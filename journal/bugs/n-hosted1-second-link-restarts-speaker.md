# n-hosted1: a speaker's second link restarted their program on the managed agent

**Found by** a tester (a model) of the clients.

**Symptom.** Opening a reissued link in another tab stopped the program twice, and the export lacked 3 s.

**Cause.** The agent reused the program only for an identical token.

**Fix.** It reuses it for the same subject, speaker ID, meeting and region. The cost is that a changed name applies from the program's next start.

**Test.** `TestSecondLinkOfASpeakerKeepsTheHostedProgram`.
