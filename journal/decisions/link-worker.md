# A link that opens while its server is down

A link names one host. A page that is open knows all servers, but a reload or a later click failed while that host or its region was down.

## Choice

The attendee's page and the console register a service worker, `link_worker.js` (9549cd5). If the origin refuses a navigation, answers 502 or 504, or is silent for 1.5 s,
the worker fetches the same path from another server. It returns a copy of the response, so the page keeps its origin and its storage. The page's files and first API
response then come from that server. `TestPageSpeakerAndProducerOutlastTheirRegion` reloads both pages in Chromium with their region killed, and with it stopped.

| Option | Why not | Measured |
| --- | --- | --- |
| One host name with all servers' addresses | It needs DNS and a shared certificate, and a browser does not leave a server that accepts and hangs. It remains the only help for a first visit. | No |
| A worker that caches the page | A cached module can be older than the servers' protocol. | No |

That commit records no alternatives; these reasons were inferred from the code afterwards. The worker needs HTTPS and one earlier visit.

## It amplified a join storm

The worker cannot tell a hung server from one whose TLS handshakes are queued. It asked a further server every 0.3 s, for the page and again for each file, and
cancelled nothing. `TestLinkWorkerAddsFewRequestsToBusyServers` runs the script on a virtual clock, with a dead origin and 18 servers that answer after 8 s.

| Version | Requests for a page and 24 files | Responses received |
| --- | --- | --- |
| 9549cd5 | 450 | 450 |
| The wait doubles from 1 s while attempts are pending, a server that has just answered gets 15 s, and the first answer aborts the others | 28 | 25 |

The order is now shuffled, since a region's servers fail together. Each hung server costs 1 s or more instead of 0.3 s. The origin's own request is never aborted,
because a signal would change the mode of a navigation. A 503 counts as an answer, so a refused visitor waits for its retry hint.
