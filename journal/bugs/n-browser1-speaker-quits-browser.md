# n-browser1: no main picture for 17 s after the speaker quit the browser

**Found by** a tester (a model) of the pages.

**Symptom.** The active or pinned speaker's browser exited or crashed while the speaker program kept running.

**Cause.** Only the page's `DELETE` ended its session at once, and an exiting browser does not deliver that. The stream counted as present for 15 s.

**Fix.** The program ends a session that its own page created once no page has an event stream and no media has arrived for 0.5 s.
An encoder's session is not affected. With Chromium, the gap is now 2.6 s after quitting, 2.0 s after SIGTERM and 1.9 s after SIGKILL. Closing the tab takes 2.1 s.

**Test.** `TestOnlyTheSessionOfAClosedPageIsAbandoned`.

**Cost.** None measured.

**Limit.** While the speaker page is also open in a second browser, the 15 s still apply.
