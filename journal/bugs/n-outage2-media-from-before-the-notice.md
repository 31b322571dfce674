# n-outage2: frames that were stored before the notice, or arrived after its end

**Found by** the campaign: one or two frames in seeds 7200283, 8000482, 9500010, 9501275 and 9501849. [The first fix](n-outage2-off-air-media-through-a-fallback-region.md) added the notice.

**Causes.** A neighbor's manifest from the other region can arrive before the own server's notice, and was then played 400 ms after it.
In 9500010 the other region confirmed the end, the set became empty, and a manifest that it had signed before then arrived.

**Fix.** At a notice, the attendee discards the unplayed media from the first manifest of such a signer on, and asks its server for that time.
A server that leaves the set stays rejected for the manifests that began before.

**Not chosen.** Discarding only the last round trip. TCP can delay the notice by more, and it carries no time.

**Tests.** `TestAttendeePlaysNothingWhileTheNoticeOfAnEndIsInTransit`, `TestAttendeeRejectsALateManifestFromBeforeItsSignerHadTheEnd`, `TestDiscardedManifestsAreMissingAndCanBeAddedAgain`.

**Cost.** Only for an attendee that plays another region's manifests at a command: it fetches up to 0.5 s again, and from a distant server part of that is late. No change of the protocol.

## A lost notice

**Symptom.** With the notice dropped, 25 muted frames were played until the next `Status`.

**Fix.** A cell repeats it on UDP in its next two ticks, within 0.2 s. **Test.** `TestNeighborsPassOnNoMutedAudioAfterALostNotice`.

**Cost.** With a fallback region, or a sibling that is down, each mute, move backstage, removal or end costs three small packets per attendee on UDP instead of one.

**What remains.** An attendee that gets nothing from its server for those 0.2 s, or whose cell cannot pay for a packet, learns from the next `Status`.
`TestNeighborsPassOnNoMutedAudioAfterTheLossOfAllNotices` is marked: a loss of 250 ms lets 15 frames through. Three other times of the mute gave 1, 21 and 24.
The last two also had `cross_region_peer`, since blocked attendees moved, and one of them the `egress_cap` of [X4](x4-home-servers-unreachable.md#what-remains).
