# A design audit

A model that wrote none of the code compared it with the style guide, at commit 7a7f914.

## What was checked

| Check | Extent |
| --- | --- |
| Reading | All product code of `cmd`, `gateway`, `web` (Go, and the attendee's and speaker's scripts), `httpapi`, `daemon`, `console`, `recording`, `speaker`, `signin`, `config` and the readers of YAML and CSV. |
| Not read | The mesh, tracker, cell, ingest, sessions and testbed, apart from `playout`. They had only the searches below. |
| Searches | Runs of five or more repeated lines; `deadcode`; struct fields that nothing reads; the words of all identifiers. |
| Manual | Every page read. Flags compared with `--help` in both directions; links, anchors and paths resolved. |
| Input | 242 variants of the seven formats that users write, with other separators, encodings, line ends, titles and spellings. |

One chunk's path has no step back: `rtpinput` makes a frame, `speaker.PublishFrame` numbers it and gives it to the
spool and the live queue, a server gives it to `recording/store` and to the manifests, `playout` releases it, and
`rtpoutput` makes RTP again. The recording is a branch that never holds up the live path.

## Faults

Each has a regression test.

| Fault | Evidence | Fix |
| --- | --- | --- |
| A viewer could direct its streams at another host. | One authentic nomination from a silent socket took the audio away from the viewer's own address. pion's ICE lite agent accepts a nominated pair without a check. | A full ICE agent toward viewers. It still ignores the offer's candidates. |
| `--set mesh.main_stripes=2.5` wrote 2. | `--set` had its own YAML decoder, which also refused keys in another letter case and named Go types in errors. | It uses the files' decoder. |
| `init --udp-port 65000` announced port 66000. | The WebRTC port is 1000 higher, and wraps to 464 in 16 bits. | `init` refuses it. |

For the first, a filter on the socket that drops media to unverified addresses was the other option. It would need its own
challenge, which is what an ICE check is. Pinning a session to its first address would end it at each change of a NAT's port.
Publishers stay on ICE lite: they receive no media, and hold a speaker's token.

No variant of a file was misread. Each rejection named its cause.

## Changes of structure

| Kind | Change |
| --- | --- |
| Duplicates | `media.Parity` for the mesh and the backbone. One decoder of stream IDs. One HTTP client, with its parsing of problems, and one check each for the meeting, a removal and an unready server, in `httpapi`. |
| Dead code | VP8 in the export: the gateway admits only H.264, so no recording has it. `standin.Reseal`, `gateway.EgressConfig` and three status fields. |
| Test-only code | `OpenServer`, `GetSessionCount` and `GetEntries` moved to `export_test.go` files. |
| Files with two jobs | Split in `daemon`, `gateway`, `console`, `export`, `speaker` and `httpapi`. |
| Names | Metaphors such as obstacle, standing and doubtful, and verbs without a noun such as `mount` and `listen`. |

Every setting is documented and read by the code, so none was removed.

## What was left

- Lip sync in the page met its limit in a reduced run, and not under overload. The full test needs four idle cores; see [webrtc-gateway.md](webrtc-gateway.md#lip-sync-in-the-page).
- Three options of the attendee agent (`RehearsalPollInterval`, `SpeakerIdleTimeout`, `SpeakerDataDirectory`) are set only by tests.
  They replace constants of a minute and the user's profile directory, and select no other code.
- The simulator and the socket worker each have the same seven lines that wake a machine. They share no other code or type.
- `config`, `gateway` and `transport` each search the interface addresses, with other results after an error.
- The server's WebRTC port accepts TCP connections without a limit per address. Each lasts at most 15 s without a session.
- Short methods whose receiver is their noun, such as `session.close`, keep their one-word names.
