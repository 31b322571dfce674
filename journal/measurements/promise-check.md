# The promises, checked against what clients sent and received

The author of this check wrote none of the relay. Every run had two regions of three real server processes, in network namespaces of their own, on 4 cores of a host with a load average of 25 to 120.
So the verdicts are about safety, and say little about timing. The promises are those of `docs/reference/promises.md` and of the guides. This file's history has the check of an earlier release, with numbered frames in Chromium.

**No record lost confirmed data, exported off-air media or had a wrong exit status of an export.** One audio frame was late. Combining the new features found [seven faults](#finds), which are fixed. One from the campaign is a known issue.

## Random faults

A recorder and a checker in Python, which share no code with the repository and are not part of it, run a whole event. Three speakers send numbered frames by WHIP, and six agents play them by WHEP. 48 voters, 40 askers, a moderator, two captioners,
a producer, invitations, backups and exports use random servers. For 80 to 90 s, two faults at a time kill, pause, drain or partition servers, regions, speakers and agents, also one way. Servers return with their own, an old or an empty disk.
The event is then exported, published, restored, erased from and deleted. Runs with "parking" instead park it during further faults, delete the parked disks and one of the home region, and compare the exports, the replay and the report.

| Seed | Commit | Faults | Lost disks | Frames played | Saved frames | Commands | Questions | Audio p99, maximum | Failed checks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 1d000cfb | 16 | 1 | 82,994 | 15,273 | 19 | 382 | 478, 559 ms | Two older rules |
| 102, faults after the end | 2760a0dc | 18 | 1 | 54,957 | 11,140 | 13 | 356 | 479, 533 ms | None |
| 103, parking | 7be44f72 | 18 | 2 | 70,999 | 14,602 | 15 | 294 | 471, 529 ms | A poll's state |
| 104 | cdce7ef2 | 16 | 2 | 77,325 | 13,823 | 23 | 389 | 467, 492 ms | One caption |
| 105, parking | 4b777a04 | 20 | 2 | 76,288 | 9,720 | 23 | 313 | 478, 554 ms | None |
| 106, faults after the end | 4b777a04 | 23 | 1 | 58,919 | 11,908 | 23 | 257 | 478, 522 ms | None |
| 107, parking | 799dc270 | 21 | 3 | 76,032 | 11,007 | 13 | 310 | 467, 489 ms | None |
| 108, faults after the end | 799dc270 | 24 | 1 | 72,989 | 12,739 | 26 | 389 | 467, 490 ms | None |

Seeds 107 and 108 ran after the last fix of this check. In 107 the report's warnings changed their order in the parking. On the records of 104 and 106, 45 of the 55 checks detected a corrupted copy.
The other ten, such as those of captions in a region's loss and of exports during faults after the end, did not, so count them as not shown to work. Several had nothing to evaluate there.

The checker is older than two rules of the manual, and seed 101 failed on both. Later seeds ran with these changes:

- An export needs a closing record, so a speaker's SIGKILL gave the exit status 3. The recorder now accepts the loss of exactly those speakers, and then expects 0.
- Nine confirmed captions were not exported. Each was of a speaker whom the other side of a partition had taken off air. The checker now lets such a caption be absent.

In seed 103, one agent showed a poll as closed, for 1 s as open, and as closed again. No server had confirmed that closing yet, and a page that kept an unconfirmed one could block a vote for good. In seed 104, the export lacks a caption's last revision, which one server took 35 ms after another had taken its speaker's mute, as the guide says. Both checks stay as they are.

## Egress and deadlines

Three meetings of `internal/testbed/promisetest` ran unchanged on 4ac0fc25. [independent-check.md](../decisions/independent-check.md) has their faults. Their checks detected all 46 corrupted copies of the records.

| Promise | Record |
| --- | --- |
| Order, and no wrong chunk | No violation |
| Saved chunks are exported | All 261,088, also without one server of each region |
| No late audio | 910,000 frames owed, at least 99.1% played in each region, p99 493 ms. **One was played after 572 ms, so `TestPromisesHoldUnderFaults` failed.** Its process stalled 21 times for up to 132 ms. Promise 3 names that exception, but the cause was not proven, and the test was not repeated. |
| Egress in 5 s windows | At most 88.8% of the floor, with 414 windows near it. The larger region used 9% to 11% of its delivery, so the 25% was not approached. |
| Retry hints, audio before video | 6,312 refusals, 94 of audio |
| One copy between regions | Wire bytes are 0.78 to 1.09 times the published payload |
| On air, and commands | No off-air frame of 23,701 exported, all 24,328 on-air ones exported; 36 commands, 5,004 states read |

## Features in combination

Each was used as its guide says. A source sounds one frequency while it may be heard, and another while it may not. The spectrum is read every 100 ms at the output of attendees' pages in Chromium, and in each exported file.

| Combination | Result |
| --- | --- |
| Interpreters' pages, with the loss of their region, a mute in the fallback region, and a mute, a takeover and a removal in partitions | Only the side without the command heard them, and no file has that sound. |
| An interpreter's agent that sends video, is pinned, and listens to a backstage and a muted speaker | It gets and airs nothing that it should not, except [names](#finds). |
| A producer's file, with its preview, a mute, the loss of the region, a reload, an interpreter, translated automatic captions and a German room display | Only the on-air parts are heard, captioned and exported. The captions ignore the interpreter, and their markup stays text. |
| A rebroadcast with a language, and the kill of its region, a restart of all servers with two empty disks, a viewer's erasure and removal, and a room display whose link expires | It continues at its position, and stops for those two viewers. |
| A rebroadcast, and a withdrawal while its publisher is paused, the deletion of its source, or a restore | Nothing plays afterwards, and the deletion leaves no media or text. |
| The replay's viewers and branding, with an erasure and a deletion beside a paused server, a partition, SIGTERM, an empty disk, and a restore | No row is lost, and no disk or backup names the erased person. A name that is a formula stays text. |
| Links that expire in a partition, and accepted losses | The export exits with 3 until a new link has sent the rest or the loss is accepted. With lost disks it still exits with 1. |
| Parking in both directions, with a replay, its viewers, an erasure, a rebroadcast, a sound check, and a speaker's unsent media | The exported files are identical at each step. After the resumption, the speaker's 466 on-air frames are exported, and no muted one. |
| Seven kinds of link on 26 endpoints | Each has only its role's. |

## Finds

| Fault | State |
| --- | --- |
| A mute or a move backstage of a rebroadcast left its voice audible in every language, whose file contains the original. | Fixed |
| A link for a region outside a rebroadcast got its captions, could ask, and could watch by WHEP in a chosen region. | Fixed. Without a region in the link, the choice of regions controls no access, as the guide now says. |
| An interpreter's program got the names of backstage speakers. | Fixed |
| A speaker who still published in a leaving region kept `deployment park` copying until its timeout, at three new segment files a second. | Fixed |
| `deployment resume` committed https URLs to a deployment without TLS. | Fixed |
| The backup of a parked deployment ignored the parked regions' losses. | Fixed. Without a parking, a backup still judges only its own region, and only the export names a region that lost all its disks. |
| Parking made the testbed count no cells for a fallback region's guests, so simulations panicked. | Fixed |

The guides now also say that an agent in a partition records beyond its link's expiry (3.9 s here), and that a producer's file must go backstage before its tab closes.
Left as they are: the page of a producer's file says "Attendees do not hear you" while the file sounds, and speaks of a screen share after a reload. A room display does not say "Recorded earlier".

Seed 20000195 of the campaign is n-outage12, and not a lost notice. The attendee's last Status is 10 s old, so the checker judges it by its home region, which had the end at 40.10 s. The attendee accepts the manifests of its backup
in the fallback region, which had it at 40.37 s. Refusing a backup's manifests after that deadline would close it, and would delay the audio until the promotion. That was [done later](../bugs/n-outage11-attendee-without-any-server.md#n-outage12-a-backups-manifests). Seed 13001865 lacks only media that its export names as withheld.

## Not checked

- Scale: the 25% of a meeting of 1,000 or more, rescue storms, congestion, churn, offices, and any new feature with more than a few attendees.
- ACME, cloud-init on a real host, TLS, sign-in, a portal's frame, the QR code, the calendar file, and the wording of translations. Only the default `frame-ancestors` and the choice of the language were read.
- A real recognizer, a second instance of automatic captions, and the moderator's and producer's consoles in a browser. Their API was used.
- Power loss, since SIGKILL keeps the page cache. Clocks that differ, on which a rebroadcast depends. A rebroadcast's own end, and the retention.
- Pages' egress, explicit skips and deadlines. Lossy or narrow links, other browsers, phones and keyboards. RTMP and SRT.
- Upgrades from an earlier release, and the installation from a package.
