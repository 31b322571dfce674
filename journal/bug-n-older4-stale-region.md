# n-older4: a region that missed a meeting's start refused agents' pages permanently

**Found by** a tester (a model) of earlier fixes.

**Symptom.** After `meeting start --force` with a region cut off, its pages said that the token was for another meeting, also after the
partition.

**Cause.** The refusal of two cells was final, even though another region had published a deployment that accepts the token.

**Fix.** After that refusal the agent reports itself idle, so the page joins again. Each attempt checks the token against the
deployment.

**Test.** `TestRegionOfAnotherMeetingLetsAnAgentsPageJoinAgain`.

**Cost.** While it retries, the page can say that the agent is not answering. An agent that was started with a link still exits with
the refusal. `TestAgentWithALinkKeepsRunningWhileItsRegionRunsAnotherMeeting` shows the exit, and is marked as expected to fail.
