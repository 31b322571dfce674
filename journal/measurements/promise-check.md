# The promises, checked against what clients sent and received

The author of this check wrote none of the relay, except the two fixes that are marked below. Every run had real server processes in network namespaces of their own, on 3 cores of a host with a load average of 35 to 190.
So the verdicts are about safety, and say little about timing. The promises are those of `docs/reference/promises.md` and of the guides. The recorders and checkers share no code with the repository and are not part of it.
[The previous check](#the-previous-check) follows.

**No record lost confirmed data, exported off-air media or had a wrong exit status of an export.** There are [eight finds](#finds): five are fixed, and two are known issues. One is left as it is.

## Rewind

Chromium played over TLS, as a page and through an agent. The speaker's tone rises by 10 Hz a second, the interpreter's does so in another band, the picture has its index in binary, and a caption every 2 s names its second.
Every 100 ms, a probe read the source time of the page's sound, picture and captions. It used only the bar, its keys and the console, and the documented API for the producer's commands.

| Combination | Result |
| --- | --- |
| A mute of the speaker and of the interpreter, or a move backstage, accepted behind a partition | The side without the command rewinds it, as promised. After the heal no sound, picture or caption of that span plays, also after a restart of the region. A page that was paused inside it shows the first later picture. |
| A cut from the console, of what a neighbor holds (97% to 100% of the bytes came from it) | Skipped with a notice, by sound, picture and captions. A paused page moves past it. |
| A cut while the page reaches only that neighbor | It plays for 7.6 to 7.8 s more, and then says that no server answers. |
| A cut while two of three servers are paused, then the kill of the third | The resumed servers serve none of it. |
| The kill and the pause of a server, the loss of the region, a reload | It continues at its position, also in the fallback region, which has only what it aired itself. |
| Turn off, a removal, the end, a link's expiry | It stops within 1.1 s. Past captions are refused after Turn off and after the expiry. |
| An outage of 8 s | The page offers 9 s, and plays from 2 to 4 s before them. |
| Pause at live, Back 10 s, 1.5× | It continues where it paused, and catches up without a gap. In an overloaded run the source itself had gaps. |
| A rebroadcast with a language: a mute, a viewer's removal, a withdrawal, links of another region and of the source | The mute also removes the language and the captions. The others stop it within 1 s, or are refused. In the repeat, a second page did not start before the end, at a load average of 166. The cause is not known. |
| The end with a killed server, then its restart or a parking | No segment remains, so a deletion and the retention find none. |
| One server's calendar is 15 s ahead, and servers restart in turn | See [the finds](#finds). |
| 360 by 640 and 640 by 360 pixels, touch, German, and the keys Home, Right, J, K, L and Space | Usable |

These checks can fail: the same predicate found the muted sound before the heal, and each of the finds. One alarm was the recorder's own, which dated a link before the browser had started.
The interpreter's time is only good to 2 s at 1.5×, since the stretching shifts its spectral peak, so its boundary was repeated at normal speed.

## Upgrade from release 5

Release 5 held a meeting in two regions with the loss of one, so that a speaker used the fallback region. It stored captions, questions, a poll, a sharing choice, a removal, a revoked operator, an erasure, reports,
a published replay with a removed viewer, a retention, two planned meetings and backups. Its files were opened unedited.

| Step | Result |
| --- | --- |
| Exports from the upgraded servers, the old directories, the old backups, and after a restore | Exit status 0, with the packets and the text of the old export |
| The API's meetings, reports, replay, questions and refusals | Equal, except two explanations, the opaque revisions, and 2 of 15 points of the timeline that the changelog says are omitted |
| An upgrade while live, with over 20 s in the old speaker's spool | All 1,351 on-air audio frames are exported. The exit status is 3, as that speaker left on air without a closing record. |
| An open attendee's page, and an agent's | Both fall back to WHEP. The agent's names both versions under Connection details. Neither asks for a reload. |
| A speaker's page and agent | **"Reconnecting" for good, without a cause.** Their media stays in the spool. |
| The old `doctor`, `meeting list` and `recording export` | Advises the same release; works; fails with "version is 3 and type is 6" |

The project's tests open release 5's backups (`testdata/version4`), and the whole directories of earlier releases. None opens a whole data directory or spool of release 5, or runs its program.

## Random faults

The recorder and the checker are those of [the previous check](#its-random-faults), for 60 to 70 s. Seeds 202 and 203 store rewind segments, and accept the loss of a speaker that was killed on air.

| Seed | Commit | Faults | Lost disks | Frames played | Saved frames | Questions | Audio p99, maximum | Failed checks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 201 | 92a428a0 | 9 | 2 | 59,598 | 7,740 | 132 | 511, 721 ms | Exit status 3, one caption, one late frame |
| 202, faults after the end | a5f47bf9 | 17 | 3 | 42,197 | 6,298 | 248 | 499, 612 ms | None |
| 203, after the last fix | 2cbc150f | 14 | 1 | 73,348 | 14,866 | 299 | 477, 564 ms | Two captions |

In 201, a speaker was killed on air, for which 3 is right. The export lacks a caption's last revision, which was sent while another server accepted its speaker's move backstage. One frame reached its WHEP viewer after 702 ms, on overloaded cores; that cause is not proven.
In 203, the export rightly lacks two confirmed captions: the other side of a partition had moved their speaker backstage, which wins. The checker does not know that rule, and was not changed.
On the records of 201 and 202, 46 of the 55 checks detected a corrupted copy. Count the others as not shown to work: audio and captions in a region's loss, the delivery of captions, off-air captions, withdrawn questions, and four of exports and backups during faults.

## Emptied disks

A speaker's turn and a question were saved in one region, the speaker left, and that region's three disks were emptied. Accepting the speaker's loss changed no status.

| When | Missing frames | Exit status |
| --- | --- | --- |
| Never (the control), or one disk after another | 0 | 0 |
| While live, also with another restart, or after the end | 154 to 161 | 1 |
| While live, after a partition that hid the whole turn | 161 | 3 |

## Encoders and clocks

Four encoders sent by RTMP and SRT, with B-frames or interlaced. Each was muted once, and twice went on stage during a pause of its video, once 1 s after backstage motion. No backstage or muted sound or picture was exported,
other than the picture at which the video stood. The same predicate counts 73 or 74 sounds and 137 pictures of a span on air. In three of the four, the pauses have no picture, which is n-input7.

Eighteen scripted cases of earlier bugs ran on 92a428a0: nine of encoders, five of wrong or stepped clocks, and four of backups and disks. Fifteen were right.
Two failed in their setup, and in one the starved browser captured 13 pictures in 20 s, all at a load average of up to 180. These three were repeated once, on b25a7312, and were right.

## Finds

| Fault | State |
| --- | --- |
| The backup of a live meeting had all rewind segments, which are stored before mutes and cuts apply. | Fixed by the checker |
| With a wrong calendar at the server that accepted them, a cut and a late mute played again after the servers had restarted in turn. | Fixed, and repeated |
| Their captions shift by that error, also without a restart. | n-rewind1 |
| A page without servers kept showing the last picture of a span that was then cut. | Fixed, and repeated |
| When its servers returned, it showed live captions for 0.5 s. | Fixed, and repeated |
| At 360 pixels, the German "behind live" wrapped the header and moved the bar. | Fixed |
| A speaker of another release was told nothing, although its handshake knew the cause. | n-upgrade1. Since the checker's fix, the page and the agent name it, as seen against servers of release 5. Servers cannot tell an old speaker's requests from those of a program that follows the API, so they send no refusal. |
| The old `recording export` does not advise an upgrade. | Left |

## Not checked

- Promises 4 and 5, and the deadlines of 3: egress, the copy between regions, and everything at scale. The machine was too busy for `promisetest`.
- Rewind with more than two pages, a short budget, 4 hours, its memory limit, several speakers, a presenter's slides, a guest, a restore, a full disk, a screen reader, a real phone or another browser. Nobody rewound during the random faults.
- ACME, a certificate's verification by the browser, sign-in, portals, cloud-init, and the installation from a package. TLS ran with a self-signed certificate, which the agents verified.
- Power loss, since SIGKILL keeps the page cache. Clocks that differ during a rebroadcast, the retention's expiry, lossy or narrow links, and a browser's spool across the upgrade.

## The previous check

The author of this check wrote none of the relay. Every run had two regions of three real server processes, in network namespaces of their own, on 4 cores of a host with a load average of 25 to 120.
So the verdicts are about safety, and say little about timing. The promises are those of `docs/reference/promises.md` and of the guides. This file's history has the check of an earlier release, with numbered frames in Chromium.

**No record lost confirmed data, exported off-air media or had a wrong exit status of an export.** One audio frame was late. Combining the new features found [seven faults](#finds-of-that-check), which are fixed. One from the campaign is a known issue.

### Its random faults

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

### Egress and deadlines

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

### Features in combination

Each was used as its guide says. A source sounds one frequency while it may be heard, and another while it may not. The spectrum is read every 100 ms at the output of attendees' pages in Chromium, and in each exported file.

| Combination | Result |
| --- | --- |
| Interpreters' pages, with the loss of their region, a mute in the fallback region, and a mute, a takeover and a removal in partitions | Only the side without the command heard them, and no file has that sound. |
| An interpreter's agent that sends video, is pinned, and listens to a backstage and a muted speaker | It gets and airs nothing that it should not, except [names](#finds-of-that-check). |
| A producer's file, with its preview, a mute, the loss of the region, a reload, an interpreter, translated automatic captions and a German room display | Only the on-air parts are heard, captioned and exported. The captions ignore the interpreter, and their markup stays text. |
| A rebroadcast with a language, and the kill of its region, a restart of all servers with two empty disks, a viewer's erasure and removal, and a room display whose link expires | It continues at its position, and stops for those two viewers. |
| A rebroadcast, and a withdrawal while its publisher is paused, the deletion of its source, or a restore | Nothing plays afterwards, and the deletion leaves no media or text. |
| The replay's viewers and branding, with an erasure and a deletion beside a paused server, a partition, SIGTERM, an empty disk, and a restore | No row is lost, and no disk or backup names the erased person. A name that is a formula stays text. |
| Links that expire in a partition, and accepted losses | The export exits with 3 until a new link has sent the rest or the loss is accepted. With lost disks it still exits with 1. |
| Parking in both directions, with a replay, its viewers, an erasure, a rebroadcast, a sound check, and a speaker's unsent media | The exported files are identical at each step. After the resumption, the speaker's 466 on-air frames are exported, and no muted one. |
| Seven kinds of link on 26 endpoints | Each has only its role's. |

### Finds of that check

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

### What it did not check

- Scale: the 25% of a meeting of 1,000 or more, rescue storms, congestion, churn, offices, and any new feature with more than a few attendees.
- ACME, cloud-init on a real host, TLS, sign-in, a portal's frame, the QR code, the calendar file, and the wording of translations. Only the default `frame-ancestors` and the choice of the language were read.
- A real recognizer, a second instance of automatic captions, and the moderator's and producer's consoles in a browser. Their API was used.
- Power loss, since SIGKILL keeps the page cache. Clocks that differ, on which a rebroadcast depends. A rebroadcast's own end, and the retention.
- Pages' egress, explicit skips and deadlines. Lossy or narrow links, other browsers, phones and keyboards. RTMP and SRT.
- Upgrades from an earlier release, and the installation from a package.
