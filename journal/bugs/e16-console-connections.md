# E16: a third console tab sent no command, and a report needed its own server

**Found by** a tester (a model).

**Symptom.** With three tabs over plain HTTP, the console said "Connected" and a mute was never applied. A report page or `rehearse` failed with its
server.

**Cause.** Each tab holds two event streams, and a browser opens six connections to a server. Only the streams changed servers.

**Fix.** A request without an answer after 0.25 s makes its tab reopen one stream, which frees a connection. A failed read is repeated on another
server, in the page and in `rehearse`.

**Test.** `TestThirdConsoleTabStillSendsCommands` and `TestReportPageReadsFromAnotherServer`, in Chromium.

**A fourth tab** still did not load, nor did a third of an operator, who has three streams. Over HTTP/1.1, tabs now announce each event to each other
on a `BroadcastChannel`. A tab that hears another closes its streams, and opens them again after 0.4 s. An attempt without that delay failed: the queue
for a connection was then never empty, and a new tab did not finish loading, also with the streams at low priority.
`TestConsoleTabsWithMoreStreamsThanConnectionsAllShowACommand` opens five tabs, and fails at the fourth without this.

**Cost.** Several tabs over HTTP/1.1 each open up to 2.5 connections per stream and second, and show a change up to 0.4 s later. Such a command takes 0.25 s longer. A report page leaves a hung server only after its timeout of 60 s.
