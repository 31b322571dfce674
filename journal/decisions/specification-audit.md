# An audit against the specifications

A model that wrote none of the code read the sessions, tokens, sign-in, gateway, HTTP endpoints and the handlers of
attendees' messages. It compared them with the source of pion and oauth2, and with RFC 9725,
WHEP, RFC 6184, RFC 7587, Noise and OpenID Connect Core as it knew them; it did not open those texts. The gateway has no VP8.

## Findings

All but the last two were reproduced before the fix, and all but the last have a regression test.

| Finding | Evidence | Fix |
| --- | --- | --- |
| A host **without a token** could spend a cell's egress budget. Probe replies were paid at the top priority. | 50 Mbit/s of padded probes per cell: 12 attendees played 77% of the audio and 17% of the main video. | Replies outside a session get spare budget, or else 25% of the rate. MTU probes get 2%. |
| One attendee could do the same by asking for offers. | 51% of the audio. | 100 offers or train results a second per session. |
| One viewer could exhaust a server's memory. pion keeps a buffer for every SSRC that RTCP names. | 1.5 MB of reports grew the heap by 172 MB. | Limits on SSRCs, addresses and inbound bytes end the session. |
| A similar email address took another person's role. `strings.ToLower` maps the Kelvin sign to `k` and U+0130 to `i`. | Such an address received an operator's token. | Only conversions that can be reversed apply. |
| An ID token for several audiences was accepted without `azp`. | It received a token. | Refused. |
| A rejected authorization code was sent twice. oauth2 tries both methods of client authentication unless its `Config` is kept. | The second request succeeded after `invalid_grant`. | One `Config` per provider. |
| Answers could name H.264 packetization mode 0 for a viewer, which forbids FU-A, or mode 2, which is not implemented. | 201 for both. | Unusable formats are removed, and 422 if none is left. |
| An unfinished request body held its connection without a token. | Still open after 70 s. | 15 s for the whole request. |
| Authentic transport packets of up to 1,472 bytes reached handlers, while `Send` panics above 1,232. | Read from the code. No path to the panic was found. | Dropped as malformed. |
| A body that ended early was answered with 413. | Read from the code. | 400. |

The first fix gave all replies one share. A flood of padded probes then took it, and attendees without UDP waited 4 s
for audio. Giving padded probes no share fixed that, but would have made `doctor` report a small MTU on a saturated cell.

## What held

- `TestEveryPortAdmitsOnlyItsRoles` tries 20 tokens (each role; expired, removed, of another meeting, signed by a server)
  on the ingest and cell ports, by UDP and TCP, and on 14 HTTP endpoints of a server process.
- `TestServerPlaysAndAdmitsInBoundedMemoryDuringAFlood` sends valid, invalid, replayed, truncated and oversized handshakes.
  One attendee played, another joined, and the server's peak was 57 MiB of an allowed 200.
- Nonces are counters that close the session before they wrap, and path proofs have their own nonce domain. No rekeying is needed below 2^32 packets.
- The Opus decoder, whose errors drop a packet, decoded libopus output of 108 combinations of mode, frame duration, channels and rate.

## What remains

[threat-model.md](../../docs/operations/threat-model.md#attacks) lists these.

- Connections without a token are not limited per address. One host can hold a cell's 16,384 fallback connections.
- ICE lite verified no address after the DTLS handshake. It was later reproduced and fixed; see [design-audit.md](design-audit.md#faults).
- A flood can still drain the tokens that carry a failover; see [independent-check.md](independent-check.md#under-a-flood).
- A publisher's Main or High profile reaches viewers that negotiated Constrained Baseline.

## Fuzzing

All 41 targets ran for 600 s each, with one worker on a shared core, and **none failed**. Each got 240 to 599 s of processor
time. The 15 marked † ran on 3628294, and the others on bf73467 with the first fix and the new targets. New targets are bold.

| Input | Package: target | Executions |
| --- | --- | --- |
| Session packets, fallback framing | `session`: HandlePacket; `transport`: SplitMessage | 1.7 M, 8.5 M |
| Attendee messages | `wire`: AcceptedMessagesRoundTrip; `manifest`: AcceptedManifestsRebuild | 8.2 M, 10 M |
| The same, in a running meeting | `server`: **AttendeeMessages** | 414 meetings |
| Speaker, backbone and gossip messages | `ingest`: CorruptMessages; `speakerwire`: ParseMessages; `livechunk`: ParseChunk, CacheAddsEachChunkOnce† | 3,995 meetings, 19 M, 26 M, 7.7 M |
| State between servers | `control`: HandleMessage; `layout`: AdoptState†; `rescue`: SummaryNeverLowersTheFloor† | 9.6 M, 17 M, 21 M |
| Chunks and fields | `media`: AcceptedBodiesRoundTrip, AcceptedStreamIDsRoundTrip†; `binenc`: both† | 29 M, 27 M, 21 M, 36 M |
| Recording | `protocol`: ParseMessage; `segment`: ParseFiles; `matroska`: ParseFrames; `history`: AddNote† | 14 M, 12 M, 22 M, 8.6 M |
| SDP, RTP, H.264, Opus | `gateway`: Offer, **TrickleFragment**†; `rtpinput`: HandlePacket; `rtpoutput`: **WriteFrame** | 0.76 M, 3.6 M, 0.57 M, 22 M |
| Tokens, links, sign-in | `auth`: ReadClaims; `config`: **LinkRoundTrip**; `signin`: **ClaimsAndCookie** | 17 M, 6.3 M, 1.8 M |
| Console | `console`: **Request**; `statistics`: StoredPart† | 0.52 M, 0.27 M |
| YAML | `strictyaml`: Decode; `config`: DeploymentRoundTrip, **ServerAndAgentFiles**; `bitrate`: FormatRoundTrip† | 9.5 M, 0.25 M, 0.76 M, 19 M |
| CSV | `csvtable`: ReadWriteRoundTrip; `subnet`: Read; `roster`: **PeopleAndSpeakers** | 14 M, 10 M, 65,179 |
| Testbed† | `plan`: ScenarioToPlan; `checker`: DecodeSummary; `worker`: MessagesBetweenWorkers; `link`: ParsePacket; `synthetic`: DescriptorRoundTrip | 1.6 M, 4.4 M, 9.3 M, 17 M, 31 M |

Coverage instrumentation makes a meeting about ten times slower. Without it, AttendeeMessages ran 3,606 more meetings in 570 s on
d875f00, and 5,979 in 600 s on 47e7f08.

The export's reader of chunk files and the JSON replies that clients read from servers have no target of their own.
The former uses the fuzzed record parser.
