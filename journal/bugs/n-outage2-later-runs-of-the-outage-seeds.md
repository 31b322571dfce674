# n-outage2 to n-outage5: what 405 further outage seeds showed

**Found by** the campaign, from seed 6100000 on 6d6dd896. 17 trials failed, in the ways below. [n-outage1](n-outage1-first-runs-of-the-outage-seeds.md) has earlier runs. No fix was tried.

| ID | Trials | What the reduced faults show | Marked test |
| --- | --- | --- | --- |
| n-outage2 | 11 `off_air_played` | Of those that were read, each has an end in the attendees' own region while some play from its fallback region. That region gets the end one delay later, or after a partition. | `TestFallbackRegionStopsPlayingAtAnEndInTheHomeRegion` |
| n-outage3 | 4 `saved_chunk_lost` | In the three that were read, the fallback region saves for another region's speaker after a backup, and is restored from that backup. | `TestRestoreOfAFallbackRegionKeepsWhatItSavedForAnotherRegion` |
| n-outage4 | 1 `liveness_picture` | An attendee behind a proxy has under 6% of the picture after the recovery time. Not traced. | `TestAttendeeBehindAProxyRegainsThePictureAfterOutages` |
| n-campaign8 | 1 `on_air_not_exported` | The programme lacks one key frame. Not traced, so the cause can differ from that of n-campaign8's file. | `TestProgrammeHasTheKeyFrameOfTheOnlyPicture` |

n-outage5 is seed 6000010, outside that run. One region restarts twice, with an old and then an empty disk, while a server of another is cut off. The export, which is not complete, lacks 126 saved on-air chunks of a speaker.
It was not traced. `TestExportHasWhatWasOnAirWhileARegionLostTwoDisksInTurn` is marked.

The first two may be what the promises allow for a server that lacks a command, and for a restore. The checker judges by each participant's own region, and is unchanged.
