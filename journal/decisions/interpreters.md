# Interpreters

A company with offices in a dozen countries holds its meeting in one language, and captions were the only help. Six interpreters at 48 kbit/s, sent to everybody, would make the audio seven times as large,
and audio is what must reach every attendee, even on the cap's floor. So a language should travel only to its listeners, whose number ranges from a third of a region to one person.

## Languages are detachable parts of a manifest

Audio already travels inside the signed manifests. Each language's audio is now a part beside the signed fields, which hold one digest of the parts' digests. A sender attaches the parts that its consumer's `Demand` names,
and a digest for each other one. A relay demands its own language and those of its consumers. A copy without parts has no digests either, so it costs about 17 bytes more whatever the number of languages.

- A language has the trees, the second supplier, the repair, the lease, the rescue and the rank under the cap that audio has. The tracker and the allocator know nothing of it, and the stripe mask did not widen.
- A change of language is one `Demand` on each link up to the first relay that has the language. It needs no new connection, which takes a page over a second.
- A meeting without interpreters sends the same bytes as before, so no pinned simulation changed.
- The cost: relays carry languages that they do not play, and a seed carries almost all.

The other options were argued, and not built:

| Option | Why not |
| --- | --- |
| A stripe and a tree for each language, with digests in the manifest. This was the plan. | About 34 bytes for each language in every 20 ms, so six add half to everybody's audio. A rare language has no relays, so each listener would be the server's. A change needs the tracker and a dial. |
| A signed series for each language | A second store, repair and lease, and twice the signature checks for a listener. |
| A whole manifest for each language | One more signature for each, and relays could serve only their own language. |

Languages are numbers from a fixed table of 55 tags, since a numbering for each meeting would need agreement between partitioned regions. A meeting has at most 8, so that a frame of each fits one datagram.

## An interpreter is a speaker

The token has a language, and the program sends only audio with that language in each header. So saving, closing records, the one crossing, stage, mute and the on-air rule are a speaker's, without new code.
A takeover is two ordinary commands with a flag: an unmute, and then a mute of the partner. The flag lets a producer's mute outrank it. Two takeovers in the same instant can mute both, which the pages show.

The return feed of an interpreter has only what is on air, since interpreters are often contractors. It omits other interpreters, so relay interpreting from another language is not possible.

## The mix

The page lowers the speakers to 15% while the interpreter talks. An interpreter pauses for seconds to listen, so the original returns only after 5 s of silence, or after 1.2 s without a packet.
A wrong guess: the server first dropped an interpreter's digital silence, as it does a speaker's. A page then could not tell a pause from a lost interpreter.

Browsers cannot select among the sound tracks of an MP4, so the export copies the video into one file for each language. That multiplies the replay's disk by one plus the number of languages.

## Six languages nearly fill a manifest

At 48 kbit/s, six interpreters and a speaker leave about 20 bytes of a datagram, so most video digests caused a second manifest, which every attendee received and verified.
Interpreters' chunks that do not fit now wait for the next manifest, once. Simulated, with 100 attendees and six languages without listeners:

| | Added to an attendee's mean upload of 1,678 kbit/s |
| --- | --- |
| A second manifest at once, 84 a second instead of 50 | 53 kbit/s |
| **Waiting for the next** | 2 to 17 kbit/s, about the noise between runs |

## Results

`bench simulate scenarios/interpreters.yaml --scale 0.2 --warmup 20s`, 1,061 pages, beside the same file without languages. No run has a violation.

| Seed | Egress | Without | Audio | Without | Worst language's interpreter | Main | Without |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 151 | 7.93% | 7.51% | 99.747% | 99.981% | 99.59% | 94.1% | 93.4% |
| 152 | 7.81% | 7.47% | 99.944% | 99.993% | 99.85% | 95.4% | 96.6% |
| 153 | 8.08% | 7.62% | 99.876% | 99.983% | 99.90% | 94.0% | 93.2% |

The languages cost under half a point of egress, and a change by 15% of a region costs no audio. **The target of 99.9% for each language is missed.** In seeds 151 and 153, only the four seconds around the loss of a
server and of the best uploaders are under 99.95%. On sockets, with 65 pages and the earlier egress policy, each language with listeners had at least 99.99%.

### Why a failover loses more audio

The next server pays for the audio from the same reserve, about 2 MB, while a relay's copy has about 900 bytes instead of 300. Small copies for leaves also pass the budget's check when a relay's is refused:
68% against 34% of the leases in the worst half second. With the fault 9 s after the start of the media, the mean audio of seeds 151, 153, 154 and 155 in 13 s was:

| Variant, none of which is in the code | Audio |
| --- | --- |
| As it is | 98.18% |
| Without languages | 98.90% |
| Leaves leave 8 kB of the budget to relays | 98.48% |
| The same, and leaves get excerpts in a shortage | 98.47% |
| Relays' leases have the priority of seeds | 98.17% |
| Leaves' requests stop at the reserve of leaves' video, until they have joined the cell | 98.48% |
| The same for all leaves | 98.96% |
| That, and the priority of seeds for relays' leases | 99.04% |

Single runs differ by 0.5 points, so only the last two gain clearly. They let the budget pay for some video while it refuses audio, against the promise of audio first. A version that applies only during a failover is the next thing to try,
and could help meetings without interpreters too.
