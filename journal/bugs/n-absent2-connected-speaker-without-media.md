# n-absent2: the reason for a status 3 was false

**Found by** a tester (a model) of the operator's tools.

**Symptom.** A speaker was connected on air, never published, and quit before the end. The export exited with 3, and said that they had no connection.

**Cause.** The status is intended: such a speaker can have published offline afterwards, and no report closes that period. The message and the manual stated a narrower rule.

**Fix.** Both now say that the connection was missing at the end of the period. A record of the clean exit was rejected, since it would not show what a later offline start captured.

**Cost.** None.

**Test.** The tests in `absent_speaker_test.go` have the status.

**A guest who never connected.** A load script that brings such guests on stage, and returns them to the audience, got 3 from every export, backup and restore. The servers could not tell that from a guest who spoke offline.

**Fix.** The two histories now have the same recording. A guest's program marks its frames as backstage until a server has had one of its epochs, in that start or an earlier one. Until then its page says "Connecting", and
nobody hears the guest. So a guest whom the control log never names has no on-air media, and the export does not wait for them.
Refusing `move_on_stage` for such a guest was rejected, since the API documents commands by subject before a connection. Speakers keep their offline first start, which can be a planned talk.

**Cost.** A guest whom an API call puts on stage before any connection, and who then speaks offline, is only in `--raw-chunks`. So is a guest who reloads offline without ever having joined, or in a browser that has lost its storage.
One history still gives a false 0: the first connection lasts under two round trips, the server that would name the guest gets no ping with the epoch, and the guest reloads offline, speaks and never returns.

**Test.** `TestGuestWhoNeverReachedAServerHasNoOnAirMedia` and `TestGuestWhoReachedAServerKeepsTheirOfflineMedia`.

**Open.** A speaker who never connects, or anybody who connects without media and leaves on air, gives the servers the same packets as one who then publishes offline. A 0 for the first is a false 0 for the second, as in
[n-offline1](n-offline1-return-without-a-connection.md), so the status stays 3. `TestExportIsCompleteAfterASpeakerWithoutMediaHasLeftOnAir` is marked.

**Rerun.** The load script's exports, backups and restores exit with 0. Three of four runs passed. The fourth lacked one confirmed caption, and its data was not kept. With seven times as many commands, eight posts were omitted, each after a mute or a move
backstage that its server did not have yet. The manual states that omission, and the script does not excuse it.

**Closed** by [Closing records](../decisions/closing-records.md): the status stays 3 for the reason above, and the loss can be accepted without removing the person.
