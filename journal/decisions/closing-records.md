# Closing records

## Problem

The export took a speaker as complete unless evidence said otherwise. So each new way to lose evidence gave a false exit status 0, and each fix added a kind of mark: seven pseudo stream kinds in the speakers' reports,
a mark file, and false signers in the seal. The history is in [the seal](recording-seal.md) and the bugs n-spool1 to n-spool7, n-restore9, n-offline1 and n-absent2.

## Invariant

A program keeps one **closing record** for each epoch: its state, its previous epoch on that disk, the end of its input, and its on-air chunks. It writes the record beside the spool and sends it to the servers,
which note it in the history. Every later start sends all records again. A person's media is complete only if:

1. Each epoch that a record or an on-air chunk names has a closed record, or the control log has the person off air from that record's end until their next program.
2. Each chunk that a record lists is held, or off air by the control log.
3. A record ends at or after their last time on air.

Losing a record, a file or a chunk can then only add a gap. `history/gaps.go` is that rule. A producer or operator accepts a person's gaps with an entry in the installation's log, which outlasts the meeting.

## Options

None of the rejected ones was built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where a record is stored | The control log, as first proposed. It takes no entry once the next meeting is open, each entry costs every server time, and it needs a quorum. | History notes, which are already saved, repaired, backed up and deleted with the media. No new kind of file on a server. |
| The unit | A period on air with an ID. An offline program does not know the periods, so only clocks can assign its media. A start: its record would grow with each encoder's reconnection. | The epoch, which has one clock. A record has at most 12 ranges and 200 bytes. |
| Finding a lost record | Consecutive numbers, which two copies of a spool directory reuse | The previous epoch. The file's name and the epoch log name an epoch too. |
| A crash | A gap only if the program was offline at the crash. One that loses its network and its disk at time T leaves the same bytes whether it crashes at T or a minute later (n-spool6). | Always a gap while on air |
| A gap between two starts | Requiring records to cover every instant on air. A speaker who joins 5 s after being put on stage would give 3. | A closed record covers the time until the next start. |
| A departure on air | Closing the period at a clean exit, and marking a later offline start as backstage. That makes the status true by dropping the talk. | A gap until that person connects again, or the loss is accepted |
| When a loss can be accepted | At any time. It would cover later losses, or need an order between two logs. | After the end |
| Earlier recordings | Writing records into their files. Backups are read-only, and a simpler rule changes some statuses. | `history/version2*.go` converts their reports on reading, with the old rule. |

## Two marked tests could not pass as written

- n-offline1's had two cases with the same input to the servers, and expected 0 of one and 3 of the other. Both now give 3, and 0 once the speaker is back.
- n-absent2's expected 0 of a third such case. It gives 0 after an acceptance.

The old test of a damaged spool expected 3 for lost chunks that their program had marked as backstage, and n-campaign14's second seed expected 0 for the same. No file could have had them, so 0 is true.

## Cost

- A speaker who crashes, reloads or leaves on air now costs the producer one click or command. An earlier attempt rejected that for n-offline1. It is what a true 0 costs.
- Both regions of a speaker who used a fallback region now wait for the record. Before, only the last one did.
- One small synced write at each change of state, and two a second during an outage, as the mark file had.
- The speaker's and the servers' old inference is deleted. The export's stays as the converter, about 350 lines, so the product's code has grown.

## Results

- **Simulated.** 2,681 new campaign seeds ran, the last 1,376 on the commit that added closing records. The checker now fails any complete export that lacks an on-air chunk.
  - Two gave a false 0, 11400147 and 11401039. In both, a speaker of a `start_live` meeting had never reached a server when a backup was made: [the remaining case](#what-no-record-can-show).
  - 11000515 gave a false 3. After the end, a speaker's disk was emptied and the program crashed 10 ms after its admission, so nothing dates that epoch. Accepting the loss ends it.
  - 11400167 gave 1 with every saved chunk. A speaker's disk was reverted, and a server lost the only copy of some acknowledged chunks. It was not examined further.
  - In 11400256 and 11401255 the checker expected frames from after the meeting's end. That check is corrected.
- **Real processes.** Of 18 earlier reproduction cases about exports and backups, 17 are right. The other expects 0 after a crash on air with an empty spool, which now gives 3 by design.
- **Simulated.** The converter and 1b181d26 gave the same status for 363 exports and 1,571 backups of that release's servers.

### A second campaign

**Simulated,** 2,000 seeds from 13,000,001, with [the dating at the export](dating-at-the-export.md). 23 failed, and all but the false 3 also fail on e7dc94a6.

| Seeds | Result |
| --- | --- |
| 13000996 | A false 0, of [the remaining case](#what-no-record-can-show): a speaker's region paused 0.3 s after the start of a `start_live` meeting, before any server had named them. |
| 13001071 | A false 3 of the new rule for [emptied regions](../bugs/n-restore21-meeting-unknown-to-the-backup.md). It is corrected, and only that seed was run again. |
| 13000337 | A cleared sound check is resent after a restore, as n-campaign11 describes. |
| 13001860, 13001312 | First frames are stored twice (J-13). In the second, a full disk and a power loss probably undid the removal of the provisional file, whose chunks the checker then takes for unsent. |
| 13000036, 13001865, 13000985 | Speakers never finish saving after a deletion and a restore. An incomplete export lacks saved media after an old disk and a power loss. A programme lacks a key frame. None was traced. |
| 15 others | 9 `cross_region_peer`, 3 `liveness_picture`, and 3 `egress_cap` with no delivered byte. None was traced. |

12000153, which had given a false 3, passes.

**Real processes.** Of 89 earlier reproduction cases about recordings, off-air media, encoders, fallback regions and the audience's text, 88 are right. The other is the crash on air that now gives 3.
Three needed a second run: two for a missing program or module, and one whose page showed no picture on an overloaded computer.

## What went wrong on the way

- Making the fixtures showed a bug of 1b181d26: an agent that was stopped within 1 s of a delayed frame did not wait for its last report, and left the export at 3. The wait for delayed frames now ends with the source.
- The first version told a resend that is pending from a loss by the chunks that were absent. A killed browser's last record listed chunks that had not reached its disk, so the warning asked for a resend for ever.
  A later start now states that it has resent everything.
- A first encoding repeated the stream ID in each range, and made polls larger than before.
- Any change of the speaker's packets reorders the random events of its simulated link. Three seeded tests of narrow uplinks failed for that. On 1b181d26 two of them fail on 13 of 60 and 19 of 30 other seeds.
  One cause was real: main video that had just been dropped counted as usable while its next key frame waited in the queue, so it was shed only after many seconds. With that corrected the first fails on 0 of 60.
  Shedding then ended too late after a link of 200 kbit/s had recovered, so time with an empty queue now counts twice.
  The second, a pause of up to 2 s in a distant region at the switch to the thumbnail, still fails on 13 of 30: [n-shed1](../bugs/n-shed1-pause-before-the-thumbnail.md).

## What no record can show

A program that no server has heard, and that left no file on the computer which sends the final record. The known issue n-offline1 lists the cases. The servers do not know who was invited, so a `start_live` meeting cannot wait for them.

That case has no fix on the servers. Take two `start_live` meetings with Ann. In the second, Bob also has a link, starts his program without a network, and speaks until the end. Issuing a link contacts no server, and Bob sends no packet.
So every server has the same bytes in both, and the first must give 0. The alternatives change the question:

| Option | Why not |
| --- | --- |
| Bob's program marks its frames as backstage until a server has admitted it, as a guest's does | The 0 becomes true by dropping his talk, which a later export has today. |
| Every `start_live` meeting needs an acceptance | No such meeting would exit with 0 by itself. |
| A list of speakers in the deployment | The control log is that list already. Any command that names Bob makes the export wait for him: `TestExportWaitsForASpeakerWhoNeverConnectedIfACommandNamesThem`. The manual says so. |

The campaign gives no such command, so its checker still reports this case. [A second look](../bugs/n-offline1-return-without-a-connection.md#a-second-look-the-proof-was-too-wide) closed the cases in which a packet does arrive, and made the proof a test.

## Dating frames later

`EndTimestamp` is the input's end: while an encoder is behind, it is the source time of the last converted frame. A record also carries [revisions of source times](dating-at-the-export.md),
so a complete export has them. Media ahead of the clock still waits outside the spool (n-dating11), and a paused video can still lack its picture with exit status 0 (n-input7).

## A check that the new rule had removed

A restart that discards its intact spool used to fail the campaign, in 3 of 40 seeds, because the export was not complete. Once a crash on air always gave 3, none of those 40 failed.
`liveness_resend` now requires those chunks to be saved, and finds the same three. Its first version failed 4 of 237 seeds without a bug: three by a deletion, and one by a pause just before the crash.
