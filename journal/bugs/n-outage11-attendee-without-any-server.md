# n-outage11: an attendee without any server plays what a cut-off region airs

**Fixed in small regions.** A review of the checker found that it could not see this.

## The checker's exemption had no end

With a fallback region, an attendee whose ping was 400 ms overdue had "no own server", and `off_air_played` then needed the command in both regions. Nothing ended that, so a relay that never answered pings, or never moved, would have passed.

The exemption now ends 10 s after the attendee's last contact, which is also the bound for a removal. From then on the region of that contact counts. A change of the primary does not restart the time; only an answer does.

**A planted bug** made half of the attendees never change their region. `TestAttendeesWithSilentServersHaveAnotherWithinTenSeconds` passed with the old rule, and counts 294 frames for agents and 386 for pages with the new one.
400 campaign seeds from 11,500,001 had no `off_air_played` under the new rule. One of 298 from 12,000,001 had: in 12000032 an attendee without a server plays 5 frames after the end, which the old rule excuses.

## The bug

The same happens without a planted bug if an attendee reaches its neighbors but no server of either region, while those neighbors use a fallback region that lacks a mute. It plays that speaker until it has a server again: 474 frames after the bound in the marked test.
Its neighbors hear the speaker within the promise.

**Fix.** From 9.5 s after its primary's last `Status`, an attendee accepts only the manifests of that server's region, and those of a server to which it has a session. The marked test now has no muted frame, for agents and pages.
The first version kept that time in the filter of signers, which the loss of all servers resets, and changed nothing.

**Regression of that fix.** No test noticed it. In `region-outage` with only its 4,000 pages of `us-west`, 1,770 pages rejected their neighbors' media, and 98.87% of the audio was on time against a target of 99.9%.
Such pages get a `Status` only every 10 s, and spread their handshakes on purpose. The last had its first one from the fallback region 18 s after the previous one.
The timeout now also has the `Status` interval beyond a second, and four times the spread. Both are near 0 in a small region.
The same run now rejects no manifest and has 100.000% of its audio. Its timeout is near 39 s, and the last page had 19 s of that left. Both are single simulated runs.

**Cost.** In a large region the bound is longer than the checker's 10 s, and no test checks it there. An attendee that is still without a session then has no media until it gets one: it cannot tell its region's loss from a partition.

## Why a large region cannot have 10 s

Take a page whose home servers fall silent, and whose neighbors pass on what the fallback region signs.

| History | Needed |
| --- | --- |
| The home region is lost. The page waits for its turn to dial, and then gets a session. | It plays throughout: the target is 99.9% of the audio. |
| The home region runs, has a mute, and reaches neither the fallback region nor any of these pages. This page cannot reach the fallback region either. | It stops after 10 s. |

The page gets the same packets in both until its own dial has been answered or has failed. So the bound is at least the time in which every page of a lost region has a new session, and the cap sets that: their handshakes are paid from the floor.
It was 18 s at 4,000 pages, and the timeout of 9.5 s cost 1.1% of the audio there. Had the second page reached the fallback region, it would hear that speaker within the promise.

The proof covers 18 s, and not all of the 39 s. The rest is the margin for a page that has no sign of a server (`blindDialDelay`), and was not tuned.

`TestAttendeeWithoutAServerRejectsTheOtherRegionAfterTenSeconds` is marked, with a bound of 40 s. A simulation of 150 pages showed the same bug as 83 frames among 75 pages, on one seed. It took 28 s, and a count that near 0 would not have stayed, so it was not kept.

## n-outage12: a backup's manifests

In seed 20000195 an attendee past the timeout had a session to a backup in the fallback region, which got the end 0.3 s after the home region. Any server with a session was exempt from the timeout, and 4 frames played.
Now only a primary's `Status` ends it. That costs such an attendee the time until its promotion and that answer, 0.2 s and a round trip. `TestAttendeeWithOnlyABackupPlaysNothingAfterAnEndInItsHomeRegion` passes unmarked.

## What the export's exemptions excuse

Reports now count the saved on-air frames that the export lacks, under the first exemption of `on_air_not_exported` that applies. The campaign prints the sums.

| Exemption | Frames in 298 seeds from 12,000,001 | Seeds |
| --- | --- | --- |
| `marked_after_reversal`: the speaker still marked them, or did so near a command | 20,348 | 96 |
| `deleted` | 6,245 | 7 |
| `near_command` | 3,544 | 198 |
| `lost_disks` | 1,086 | 10 |
| `undecodable` | 375 | 42 |
| `lost_clock_readings` | 100 | 2 |
| `marked_by_fallback_region`, `final_version_exported`, `precedes_undated_command` | 0 | 0 |

The review had asked about the last three. They excused nothing in the 400 seeds from 11,500,001 either, so they hide no common loss.
The largest is the time until a speaker learns of a reversal, about 210 frames in each seed that has it.
