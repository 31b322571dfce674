# n-browser5: a page waited 10 s for a server or agent that did not answer

**Found by** a tester (a model) of the pages.

**How it showed.** With one server powered off, killing the agent cost 10.5 s of audio. A direct viewer whose server was paused before the first media
lost 7.5 to 9.4 s. A paused agent cost 7.2 s, and a returning one 4 to 6 s of picture.

**Cause.** The page pinged only a server, and only at the moment when media stopped. It dropped the backup at the agent's first event.

**Fix.** Each attempt uses a server that has answered a ping. Without media, the page pings its server or agent every second. The backup takes the
first region to answer if none is assigned, and plays until the returning source has a picture, for at most 8 s.

**Test.** `page_failover_test.go` and `TestDirectViewerSkipsAServerThatDropsPacketsAndReportsItsOutage`. On real processes the kill costs 0.3 to 0.9 s,
the paused server 1.2 to 2.1 s, and the agent's return no gap.

**Cost.** One request a second from each WHEP page without media, one round trip per attempt, and up to 8 s of a server's egress per return.
