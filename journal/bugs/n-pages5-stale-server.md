# n-pages5: one stale server refused agents' pages for good

**Found by** a tester (a model) of the pages.

**Symptom.** After `meeting start` with one server cut off, 3 to 5 of 8 pages said that the link was for another meeting.

**Cause.** The agent passed on the first server's refusal as final, and believed the deployment of whichever server answered.

**Fix.** Only the refusal of two servers reaches the page. If a deployment does not accept the token, the agent asks up to four
servers for one that does.

**Test.** `TestOneServerOfAnotherMeetingRefusesNoAgentsPage`.

**Cost.** While a server is silent, a wrong link is refused after up to 5 s.
