# n-choice4: a restarted agent forgot "Sharing: off"

**Found by** a tester (a model) of the clients.

**Symptom.** After a restart of `meshrelay attendee LINK`, the agent uploaded again, and its page showed Automatic.

**Cause.** An agent that had joined by itself ignored the limit of a reconnecting page, and the page kept the choice only for its tab.

**Fix.** The agent takes the limit of every page with its token, and the page stores it for the agent's origin.

**Cost.** None. Until a page connects, an agent that was started with a link has only its `upload_limit`.

**Test.** `TestSharingChoiceOutlastsARestartOfTheAgent`.
