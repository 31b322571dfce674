# n-relay4: an office relay missed the next meeting if its link's server missed the start

**Found by** a tester (a model) of the clients.

**How it showed.** The link's server was partitioned during `meeting start`. The relay dialed its healthy region for the previous meeting every 2 s, and was refused each time.

**Cause.** A relay's token is for every meeting, so the first answer always stood, and that is the link's server's. The refusal was not recorded.

**Fix.** The relay remembers the meeting that its region refused. If a server publishes that meeting, it compares up to four others, as an agent does for its token.

**Test.** `TestRelayJoinsWhileItsGivenServerPublishesAnEarlierMeeting`.

**Cost.** Up to four more requests per try. While the first server stays behind, a relay that starts is refused once.
