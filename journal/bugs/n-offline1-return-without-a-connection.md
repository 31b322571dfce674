# n-offline1: media that a speaker publishes only offline, after leaving on air

**Found by** a review (by a model) of the documented limits.

**Symptom.** A speaker leaves on air with everything saved, starts again without a network, publishes, and does not reconnect before the export. That exits with 0 without the later media, which is in the speaker's spool.
The same holds for a speaker of a `start_live` meeting who never connects, and whom no log names.

**Why no exact rule exists.** The servers get no packet from that start. Their input equals that of a meeting whose speaker left for good, and that recording is whole.

**Attempt.** `FindAbsentSpeakers` was changed to need a contact at the end of every period on air. That gave 3 for this case, and also for a speaker who closes the page before the producer ends the meeting.
That is plain use, and the operator would have to remove such speakers after most meetings, which accepts the same loss unseen. The change was dropped.

**Open.** The media is saved at the speaker's next connection, and a later export has it. `TestExportTellsWhetherASpeakerWhoLeftOnAirPublishedOffline` has both cases, and the second is marked.

**Later.** [Closing records](../decisions/closing-records.md) took the dropped attempt, with a way to accept the loss. What remains is a program that no record names: `TestExportWaitsForAProgramThatNoRecordNames` is marked.

## A second look: the proof was too wide

**The proof assumes that no packet arrives, and the code needed three round trips.** The log named a person only at a ping with an epoch. In the ingest tests' cluster, an outage that began 0 to 120 ms after the program's start gave a false 0 in 18 of 18 cases,
for a speaker of a `start_live` meeting and for a guest. So did a speaker whose packets arrive and who gets no answer, for any length of time.

**Fix.** A server remembers each valid token of a person whom the log does not name, also while it is starting. If the log still lacks them after 1 s, it binds an offline epoch without frames to them. An ordinary connection adds no entry.

- A first version named only those with a session. It missed the outages of the first 30 ms, and one-way paths.
- Naming at once would add an entry for each server at every first connection.

**Cost.** A guest who is put on stage, sends one handshake and never returns gives 3, although their program kept everything backstage. A server that crashes within that second forgets the token.

**Test.** `TestExportWaitsForASpeakerOrGuestWhoseOnlyContactWasShort`.

**What remains is proved by a test.** `TestSpeakerWhoNeverConnectsChangesNoFileOfAServer` runs a `start_live` meeting with and without a speaker who publishes offline, and finds every file of every server equal.
The first needs 0 and the second 3. The campaign's three false 0s reduce to this case:

| Seed | Faults that it needs, beside the end and a backup |
| --- | --- |
| 11400147 | The speaker's outgoing packets are blocked from 0.57 s. Its region answers the first speaker at 0.8 s. |
| 11401039 | The speaker is isolated before its program starts. |
| 13000996 | Its region pauses at 0.3 s, and it is isolated before that ends. |

**Could the export know who was invited?** Links are signed offline, so no server learns of them. Each link could list the speakers of its batch, and any of them that connects would name the others. That was not built:
a link that is issued alone still gives the same bytes, and everybody who is invited and absent would need an acceptance.
