# n-older4: a region that missed a meeting's start refused agents' pages permanently

**Found by** a tester (a model) of earlier fixes.

**Symptom.** After `meeting start --force` with a region cut off, its pages said that the token was for another meeting, also after the
partition.

**Cause.** The refusal of two cells was final, even though another region had published a deployment that accepts the token.

**Fix.** After that refusal the agent reports itself idle, so the page joins again. Each attempt checks the token against the
deployment.

An agent that was started with a link joins again every 2 to 4 s, and exits only once the deployment does not accept its token.
The page says that the agent is not answering only if its request to join has failed.

**Tests.** `TestRegionOfAnotherMeetingLetsAnAgentsPageJoinAgain`, `TestAgentWithALinkKeepsRunningWhileItsRegionRunsAnotherMeeting`.

**Cost.** The stale region gets one join from each such agent about every 3 s.
