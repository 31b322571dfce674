# Connections, addresses and clocks at the HTTP and socket layer

## Clients that never read

With a descriptor limit of 256, 512 anonymous connections left `/healthz` without an answer for the 10 s that the test
waits. Twenty connections with unread responses were still open after 60 s.

| Option | Verdict |
| --- | --- |
| `http.Server.WriteTimeout` alone | It limits a whole response, so it would end event streams and long exports. It stays only for the server's own responses. |
| A deadline on each write of the socket | It misses an HTTP/2 client that reads TCP and grants no flow-control window. |
| A deadline around each 32 KiB that a handler writes | Chosen. It must be cleared between writes, since HTTP/2 resets an idle stream at its deadline. |
| A limit per address | Rejected: an office's NAT or a reverse proxy has thousands of attendees behind one address. |
| Stop accepting at the limit (`netutil.LimitListener`) | It saves the recording, and hands the server to whoever filled it: no health check and no command gets in. |
| Evict the least recently active connection | An event stream writes every 4 s, so a flood of more than a quarter of the limit a second would evict it. |
| Evict the oldest connection that serves no participant | Chosen. `Authenticate`, the WebSocket upgrade and the first ICE reply protect a connection. |

The WebRTC port takes descriptors too, so the limiter belongs to the process. The first test sent HTTP requests to that
port and saw 132 evictions instead of the expected 256 or more: pion closes a connection that sends garbage. Only silent ones stay.

A WebSocket is protected before its Noise handshake, because the driver cannot see sessions. Anonymous WebSockets can
therefore take the protected share. They cannot take the recording's descriptors or the last eighth.

## The log

A server whose standard error was a full pipe played no audio in 60 s. `O_NONBLOCK` was rejected, because it changes the
file description for every process that shares it, tears lines, and does nothing for a stalled disk. A queue of 1 MiB
with one writer does neither. A reader that exits is the same fault in another form: Go ends a process that gets
`EPIPE` on descriptor 2 unless it subscribes to `SIGPIPE`. Short commands keep the direct writer, so that their
lines stay in order with their other output.

## Names with several addresses

`net.Dialer` divides its deadline among the addresses of one family, but `http.Transport` dials without the request's
deadline, so the first address got all 10 s. Racing connections at 250 ms (RFC 8305) fixes dropped packets, and not a
paused server, whose kernel still accepts. Racing TLS handshakes instead would miss plain HTTP and bypass the WebSocket's
socket layer. So the request for the deployment, which every command makes first, is also repeated after 2 s on an address not yet tried.

## The source of UDP replies

| Option | Verdict |
| --- | --- |
| Bind to the advertised address with `IP_FREEBIND` | Behind a cloud's one-to-one NAT that address never arrives, and the server cannot tell the two cases apart. |
| Put the local address in `node.Endpoint` | It is exact, and adds 24 bytes to every endpoint of the core and the simulator. |
| Remember the `IP_PKTINFO` of each remote in the driver | Chosen, only for servers' sockets that are bound to all addresses. |

Agents do not use it: when a VPN comes up the old address often stays, and a remembered source would then leave by the new route.
Two servers dial each other, so one remote can ask both the routed and the floating address. The latest wins, and the sessions'
path validation follows; three servers, two of them with late addresses, were linked and played within the test's 6 s.
The WebRTC port was bound to the routed address, and so had the same fault.

## Whose clock decides

Skipping the expiry check in agents would have been one line. But an expired link would then replace a working one,
or publish by WHIP through a speaker's running agent, which the servers never see. Asking a server about each token adds a request
per attendee and fails in an outage. The agent takes the time from the `Date` header of the deployment that it fetches anyway.
