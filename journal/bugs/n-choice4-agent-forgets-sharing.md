# n-choice4: a restarted agent forgot "Sharing: off"

**Found by** a tester (a model) of the clients.

**Symptom.** After a restart of `meshrelay attendee LINK`, the agent uploaded again, and its page showed Automatic.

**Cause.** An agent that had joined by itself ignored the limit of a reconnecting page, and the page kept the choice only for its tab.

**Fix.** The page stores the choice for the agent's origin, and the agent takes a stored one unless it has had a choice since its start.

**Two regressions,** which another tester (a model) found. At first every stored choice applied, so that of another browser undid a later "off". And "Use the agent" with Automatic left a stored "off".
Discarding it there lost an "off" to the untouched default, so a handoff now passes Automatic only if the user has selected it on that page: one from an earlier visit undid a later "off" too.

**Cost.** None. Until a page connects, an agent that was started with a link has only its `upload_limit`.

**Test.** `TestSharingChoiceOutlastsARestartOfTheAgent`.

**Two browsers,** from a tester's reading: after the agent's restart, the first page to connect set the choice, also if another browser had a later "off". A page now stores the time of its choice,
and of the stored ones the latest counts. The agent still learns a choice only when a page of that browser connects. `TestRestartedAgentTakesTheLatestSharingChoiceOfAllBrowsers`, which is marked for that.
