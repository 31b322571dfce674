# n-campaign13: the failing seeds of delivery

**Found by** the campaign. [The first note](n-campaign13-remaining-seeds.md) lists the seeds.

## Faults of the relay

- A distant fallback region was not reached on TCP: [n-fallback12](n-fallback12-handshake-with-a-distant-fallback-region.md).
- Frames off air: [n-outage2](n-outage2-media-from-before-the-notice.md) and [n-outage10](n-outage10-command-at-a-cut-off-server.md).
- In 9100214 the only running server answered three probes of an attendee, which did not dial it and then left for the fallback region. That server was its assigned backup,
  which the search for other servers leaves out, and had failed it a second before. An answer to the region's search now replaces the backup too. It costs nothing.
  `TestAttendeeDialsTheOnlyServerThatAnswersItsProbe` shows it.

## Faults of the campaign

**A participant that is blocked from the last server.** In 9100178, 9100595, 9000621, 7200225, 8000594 and 8100733 all servers but one are down, and `block_peer` keeps one speaker or attendee from that one.
It has no path to its region, so the fallback region is right. The campaign reported `cross_region_peer`, or `backbone_duplicate` for the only copy of that speaker's media.
It now permits the fallback region to that participant, while all usable servers are blocked for it. In 9001253 a partition delays the first start of all servers to 1.5 s, which now counts as a lost region too.

**An unready server was excused too long.** Any earlier partition or restart excused it for the rest of the trial. Now a cut link does so for 2 s after it has healed, and its own fault until it has been ready again.
`TestFallbackRegionIsPermittedOnlyWithoutAUsableServer` has both directions.

**A lost command was not repeated.** In 9001314 both servers lose their disks, and with them a complete move on stage. The testbed's producer noticed that 2 s after it had restored the stage, and now repeats it then.

## Open

- In 9500123 an office's supplier is blocked from the last server and moves to the fallback region. Its consumers follow the signer of its manifests without trying their backup, which works. They play meanwhile.
  `TestConsumerTriesItsBackupBeforeItFollowsItsSupplierToTheFallbackRegion` is marked.
- No picture behind a proxy is [n-outage4](n-outage4-failed-promotions-take-the-floor.md#the-stall).
- 9100523 splits an audience during a cut of the backbone, which is [X4](x4-home-servers-unreachable.md#what-remains).
- 8100443 is [described earlier](n-outage8-further-delivery-seeds.md).
- Seeds below 8000000 keep their fallback region within 70 ms, since tests replay their trials. Three of them also run at a greater distance.

## After these fixes

Of 450 new seeds from 9600000, three failed on a67297a1.

- In 9600354 and 9600363 an attendee on TCP is still in the fallback region after the recovery time, and a stall of that path costs it 5% to 8% of its audio. Both pass on b3f5b84e, where their timing differs.
- In 9600169 the export withholds 4.6 s before an end that it cannot date, since the region that took the end lost power 2.7 s later. It fails on b3f5b84e too, and was not traced further.
  `TestExportHasTheFramesBeforeAnEndWhoseRegionLosesPower` is marked.

Three seeds from 9800000 fail on b3f5b84e and on a97cb558 alike. None is traced.

| Seed | Faults | Problem | Marked test |
| --- | --- | --- | --- |
| 9800598 | A speaker's old disk and a step of its clock | The programme has 22 audio frames from an offline and an online epoch (J-13). | `TestProgrammeHasEachFrameOnceAfterASpeakersDiskIsRestored` |
| 9800687 | The removal of the active speaker | No owed main video plays. The removed speaker's turn covers nearly all of the measured time, so the checker may be wrong. | `TestMainVideoReturnsAfterTheRemovalOfASpeaker` |
| 9801271 | Restores, old disks and a partition | The export withholds on-air media beside commands that it cannot date, and says so. | None of its own |

Of those 2,000 seeds, 11 fail on a97cb558, and none by an export's or a backup's status. The other eight were not run on b3f5b84e or traced: 9800165 (`rescue_priority`), 9801428 (a key frame that the programme lacks),
and six in which an attendee on TCP or a mobile link stays short of audio or picture.
Of the 235 workloads that the 300 seeds from 3100000 give with up to 2,000 attendees, 55 have `audio_stall`, 18 `cross_region_peer`, 4 `egress_cap` over the whole meeting, and 1 `backbone_duplicate`.
