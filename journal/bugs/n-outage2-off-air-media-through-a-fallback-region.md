# n-outage2: off-air media reached attendees through a fallback region

**Found by** the campaign, as `off_air_played` in about 3% of the seeds from 6000000. [The first note](n-outage2-later-runs-of-the-outage-seeds.md) blamed the checker. Both it and the relay were wrong.

## The checker

The promise names the speaker's server and the attendee's own server. The checker took both for servers of the home region. So it reported attendees and speakers that had lost that region, which no
relay can inform, and it missed any leak while only the fallback region had a command.

It now reads the serving region from the packets (`own_server.go`). An attendee's is that of the server that it pings as its primary. While that does not answer, or if it fails to answer next, both regions must have the command.
A speaker's is where it sent the frame, and its home region still counts unless a fault has cut it off and it was not told. `TestOffAirFrameIsJudgedByTheServersThatServeEachParticipant` has six leaks that it must report,
two of which the old checker missed.

An access outage of one participant also permitted the fallback region to everybody in its region. It now permits it to that participant (`TestAccessOutagePermitsTheFallbackRegionOnlyToItsAttendee`).

The campaign also took a region for lost only if a fault stopped or blocked each server. In seeds 7004286, 7004329, 7004994, 7000574, 7000863 and 7001124 the last server ran, and was cut off from all others or could not catch up.
It then admits nobody, so the fallback region is right. The campaign now asks that server whether it is ready.

## Neighbors passed on what their server still aired

**Symptom.** The link between the regions is down, and half of the attendees move to the fallback region. The others, whose server had the mute, heard the speaker through them for 1 to 5 s. Seeds 6100126 and 6100134 show it too.

**Cause.** An attendee accepted the manifests of any server of both regions, and its neighbors stay through a move.

**Fix.** A server knows which servers have not confirmed a mute, a move backstage, a removal or the end. It tells its attendees that set, at once and in each `Status`, and they accept no manifest that those sign.
The set also has siblings that it does not reach. Without a pending command nothing changes.

**Not chosen.** Rejecting the other region's manifests always. In every return, a whole audience would ask a server that has only its floor for its own.

**Test.** `TestNeighborsInACutOffFallbackRegionPassOnNoMutedAudio`: 37 to 262 frames before, and none now.

**Cost.** A new message, so the protocol version is 10. With a fallback region, each such command costs one small packet per attendee. If it falls into a move, attendees ask their server for manifests for up to a second.

**What remains.** The message takes one delay to arrive, and if it is lost the next `Status` follows within a second, or three in a conserving cell. That matters only while neighbors use different regions:
2 of 1,800 seeds play one or two frames. [A later fix](n-outage2-media-from-before-the-notice.md) drops what is already stored.

## A removed speaker moved to the fallback region

**Found by** the stricter checker, in seed 6100153, and by seeds 7000174 and 7001931.

**Cause.** Servers closed a removed speaker's session without a word. It took that, and their refusals, for the loss of its region. A fallback region that was cut off from the removal aired it again.

**Fix.** The server sends a last feedback, which has the removal. A speaker whose own region has last said that it is removed uses no fallback region.

**Test.** `TestRemovedSpeakerDoesNotMoveToACutOffFallbackRegion`. **Cost.** One flag in the feedback.

## The partition test

`TestSplitRegionUsesOneFloorWhileItsFallbackRegionIsCutOff` permitted five `audio_stall`, since half of its audience has no path to the speaker. That half is now exempt, no stall is permitted, and the other half must have 99.9% of its audio.
