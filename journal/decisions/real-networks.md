# Proxies, sleep, two IP families and Local Network Access

Six setups with real Chromium, nginx and DNS in network namespaces failed. The figures are from one machine without added delay, one run each.

| Setup | Before | After |
| --- | --- | --- |
| Three homes with IPv4 and IPv6 | No page shares, and the report says `udp_blocked` | 41%, 59% and 100% from peers |
| A proxy answers 429 or 503 for 3 s | The page never plays | It plays |
| A sleep of 15 s in the lobby | Captions are late by the sleep | A caption shows after 0.5 s |
| A hung server, and all names at one address of nginx | Sound after 11.4 and 9.4 s, by WHEP; the core joins after 15.5 s | Sound after 1.6 s, from the core |
| The same with an unreachable server behind a forward proxy | Not run | Sound after 1.1 s |
| The same for a speaker's page, behind a proxy of the test | The healthy server gets its WebSocket after 60.6 s | After 0.6 s |
| A public link, private servers, and the permission denied | No sound in 30 s, and "The server does not answer" | Sound after 0.9 s |
| Local Network Access for WebRTC, denied | No page of an office shares, without a reason | None shares; the page, the report and the manual name the permission and its policy |

## A WebSocket by IPv6, and STUN by IPv4

The cell gave neighbors the address of a page's TCP connection, and called its UDP blocked if STUN had shown another. Chromium prefers IPv6 for TCP, so that was every home with both.
The neighbors need the address that STUN shows, but only the page reports it, and a member must not make others send to an arbitrary host.

| Option | Why not |
| --- | --- |
| Trust the report | It gives up that rule. |
| Remember who has sent STUN during discovery | Discovery asks the first cell of each server, once. Another cell, or a restarted one, has seen nothing. |
| A signed cookie in the STUN answer | A page sees only the address and the port of that answer. |
| **Confirm it in the first signal** | Chosen. Each association has just asked the page's own cell for its port, so that cell has seen the address and the port that the signal names. Until one matches, the cell removes the public candidates. It needs no new message. |

The report selects the page's site at once, as a reported LAN address already did. It counts only in the other IP family. Within one family, two addresses mean a proxy or a pool of NAT addresses,
whose UDP may use yet another for each neighbor. That was not tried; `doctor` warns of it.

## One pending handshake for each address

RFC 6455 allows one, so the dial to a hung server blocked the others until the core gave it up after 15 s. That timeout keeps a page's position in a server's queue of handshakes, and has to stay.

| Option | Why not |
| --- | --- |
| Ping a server before each dial | One more TLS handshake for each dial. Pings offer HTTP/2, so the server would not even pace them. |
| Close the first socket when the second has waited | In a join burst both wait, and the page would lose its position. |
| The configuration lists the servers that are down | It misses a server that hangs later, and one that only this page's proxy cannot reach. |
| **Ping both when one waits behind the other, unless servers delay handshakes** | Chosen, in `server_sockets.js`. `/api/handshakes` answers the latter on the connection that the page has. The first socket is closed only if its server is silent and the other answers. |

The simulator does not model this. In a burst, each dial that overlaps another costs that one request. A hung server still blocks a page behind a forward proxy during a burst, and one tab's dial blocks another tab's.

## A proxy's error

Every 4xx without `Retry-After` was final. Adding 429 to the exceptions would have left a firewall's 403 and an ingress's 404 during its reload. Now only a response with problem details is final, since only a server sends those.
A failed module stays failed until a reload, and no script runs to do that. So each page has `load_retry.js` inline. It reloads only once the script and the page can be fetched, because the proxy's own error page would end the retries.
Two more pages had the fault: the rehearsal's gave up after one failed download, and the replay's took five refusals of its file for a browser without H.264.

## The threads' clocks

Chromium takes each thread's `performance.timeOrigin` from the wall clock when that thread starts. After a sleep, a new worker's clock is ahead of the others' by the sleep. Captions were late, and so were all pictures
if the sleep fell between the starts of the two workers. Making every thread follow the wall clock was rejected: it would step the core's clock backward, and the threads at different moments.
The core's worker keeps its clock. Each of its messages has that clock minus the wall clock, which no delay changes, and the receiver corrects by it. Differences under 20 ms are ignored, since `Date.now` has whole milliseconds.
The first version followed every sample. One that waits in a port during a sleep is wrong by that sleep, and would have set a tile's timers far ahead. A later change now has to last a second.

## Local Network Access

A navigation needs no permission, and a page from a private address needs none. So an attendee's, replay's or rehearsal's page whose permission is denied, and which reaches no server of its region, opens itself from one of them.
It keeps the mesh, which WHEP through the link's own origin would not. The page cannot tell whether that server is up; if not, the user opens the link again.
A speaker's page only names the permission, because its origin's storage can hold unsaved media. For WebRTC there is no such way out: the candidates themselves are private.

With that permission denied for WebRTC, three pages of an office play without a gap and the report says `address_hidden`. With it granted, they share. No page can share without it, so a check that demands sharing cannot pass.
