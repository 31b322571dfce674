# n-offline1: media that a speaker publishes only offline, after leaving on air

**Found by** a review (by a model) of the documented limits.

**Symptom.** A speaker leaves on air with everything saved, starts again without a network, publishes, and does not reconnect before the export. That exits with 0 without the later media, which is in the speaker's spool.
The same holds for a speaker of a `start_live` meeting who never connects, and whom no log names.

**Why no exact rule exists.** The servers get no packet from that start. Their input equals that of a meeting whose speaker left for good, and that recording is whole.

**Attempt.** `FindAbsentSpeakers` was changed to need a contact at the end of every period on air. That gave 3 for this case, and also for a speaker who closes the page before the producer ends the meeting.
That is plain use, and the operator would have to remove such speakers after most meetings, which accepts the same loss unseen. The change was dropped.

**Open.** The media is saved at the speaker's next connection, and a later export has it. `TestExportTellsWhetherASpeakerWhoLeftOnAirPublishedOffline` has both cases, and the second is marked.

**Later.** [Closing records](../decisions/closing-records.md) took the dropped attempt, with a way to accept the loss. What remains is a program that no record names: `TestExportWaitsForAProgramThatNoRecordNames` is marked.
