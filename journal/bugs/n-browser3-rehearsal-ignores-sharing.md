# n-browser3: the rehearsal page ignored the sharing choice

**Found by** a tester (a model) of the pages.

**Symptom.** Browsers that had selected "off, servers only" connected to colleagues during a rehearsal, and sent them 4 to 5 MB in 25 s.

**Cause.** The page always enabled peer links, and limited only a phone's upload.

**Fix.** It applies the stored choice, the cookie and the metered state, as a meeting page does. It reloads when one of them changes.
The same three browsers now send 0 bytes to each other.

**Test.** `TestRehearsalPageFollowsTheStoredSharingChoice`.

**Cost.** Servers feed those pages during a rehearsal, as they will in the meeting.

**Limit.** The servers' copy of the choice is not used, since one rehearsal link can serve everybody. So the choice is unknown if it was made
on another server's page and the two have no common domain.
