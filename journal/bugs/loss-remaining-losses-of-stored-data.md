# LOSS-1 to LOSS-7, J-1 to J-6, J-13 and J-18: the remaining losses

**Found by** a reviewer (a model) of the journal and the manual.

| Row | State | Where |
| --- | --- | --- |
| J-1 | Fixed | n-text3 |
| J-3 | The false exit status 0 is fixed for an unreadable file; the chunks of a damaged one have no other copy | n-spool1, and below |
| J-6 | Fixed | h8 |
| J-18 | Fixed | s20 |
| LOSS-6 | The missing warning is fixed; the media has no other copy | n-spool1 |
| LOSS-3 | Failed attempts | n-dating10, n-dating1 |
| LOSS-4 | Proof of two runs with equal inputs | u1, b18, n1 |
| LOSS-5 | A failed attempt, and one set of files that needs opposite exports | n-archive7 |
| J-2 | Two failed attempts | n-dating6 |
| LOSS-1, LOSS-2, LOSS-7, J-4, J-5, J-13 | Arguments, without an attempt | Below |

**LOSS-1: a restore by `cp` or a snapshot.** Take a snapshot of all disks of a region at time T. In one run the servers then crash, and the speaker is off air until the end. In another they record more,
the speaker leaves for good, and the disks return to the snapshot. With no other region, every later input is equal, and the first run is whole. So a status other than 0 would be wrong for every crash.
A changed inode would reveal `cp`, but not a snapshot, and would also make every move to a larger disk unverified.

**LOSS-2: two disks within the refill.** A chunk that only two servers had is on no disk once both are lost, and its speaker has removed it. Waiting for three copies would move the limit to three disks,
and would save nothing while one server is down. The loss is reported if any ledger, seal or connected speaker knows of the chunk; otherwise it is LOSS-1.

**LOSS-7: a pending command.** A server that is cut off can store a command only on its own disk, so the loss of that disk loses it. Refusing it would keep a producer from muting a speaker in a partition.
It is reported as pending and never as complete. `--force-start` is the operator's decision to run without the servers that can have more.

**J-3: a damaged spool.** An unsaved chunk beyond the memory's bound has one copy, and damage to it cannot be undone. A running program's report names the chunk, so the export does not exit with 0.
A spool of df5f54c or 1afd69d after `init` has no proof of its installation (n-rest1), and sending it could put one installation's media into another.

**J-4: overlapping audio packets.** A track plays one packet at a time. Keeping a packet that overlaps the next delays all later sound against the picture, by an amount that has no bound for a source
that runs fast. `--raw-chunks` has the packet. A file for each such packet was not tried.

**J-5: two lost disks and the control log.** A command that only those two had leaves the third disk as if it had never been issued, and the new disks are as in an enlarged region. Requiring two holders
was the earlier rule, and lost a whole export after such an enlargement (n-operator1). History notes that only the two had are equally unknown to the third (n-record3).

**J-13: frames twice.** The provisional and the final version of a frame cannot be changed together on the speaker's disk and the servers. While that disk stalls, a program must either withhold its live media, or send
the final version while the provisional one can survive a crash. An old copy of the disk has the same effect. Dropping provisional frames whose final version may exist would lose them where it does not, so both are kept,
and the programme has one. Matching the two by their payloads in the export was not tried.
