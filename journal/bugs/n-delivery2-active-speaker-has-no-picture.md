# n-delivery2: the active speaker had no picture while their main video was shed upstream

**Finder.** A tester (a model), on live delivery.

**Symptom.** With an uplink of 500 or 800 kbit/s, or behind a backbone of 1,200 kbit/s, a speaker was visible as a thumbnail, and had 0 to 1.6 frames/s during their turn.

**Cause.** The main channel always targeted main video, which the speaker's pings report as present. The thumbnail went only to the fallback channel,
which attendees at full quality do not receive.

**Fix.** `layout/shedding.go` follows which frames of the active speaker's two streams are decodable. After 3.5 s of thumbnail without a second of
main video, the main channel targets the thumbnail. The time counts thumbnail frames only, so an outage or a pause of both streams changes nothing, and only while
the main video has a chunk that it cannot decode, which a still screen never has. A relapse within a minute holds the thumbnail for 20 s. The main video keeps its backbone class and its repair, or it could not return.
The history notes such a turn as one of the main video, so the programme has the recorded main video. The playout now also waits for a pending switch between streams of different kinds.

A region that got no main chunk for 1 s also deselected the speaker, whose thumbnail then moved between the picture and a tile. The forwarder now sends presence
messages while it sheds; `TestSpeakersStaySelectableWhileTheBackboneShedsTheirMainVideo` fails without them.

The first version needed 3 s of main video for every return, and failed `TestNarrowUplinkCarriesAudio`. It also took a mere pause of the main video
for shedding, and failed `TestOldPictureRunsWhileKeyFrameRequestsAreIgnored` and `TestLargeFramesOfAStillScreenFailNoSupplier`.

**Tests.** `TestThumbnailReplacesMainVideoThatTheUplinkSheds`, `TestPictureDoesNotFollowAFluctuatingUplink` and
`TestMainVideoReturnsWithAKeyFrameThatIsOlderThanTheThumbnail` fail without the fix. `TestStillScreenIsNotReplacedByItsThumbnail` guards against a false detection.
On real processes, both uplinks and the backbone give 30 frames/s.
The switch behind a backbone has no Go test: at 1 Mbit/s, the link model's short queue lets no thumbnail through either.

**Cost.** A speaker's first such turn still lacks their picture for 4 to 8 s. Main video returns 1 to 2 s later than the link does, or up to 20 s after a relapse.

**Open.** Two tests are marked. The same checks pass on wide links.

- `TestFirstTurnOnANarrowUplinkHasAPicture`: at 600 kbit/s, the main channel has no frame of the speaker from 1 to 3 s into their first turn.
- `TestRegionBehindANarrowBackboneHasAPicture`: behind a narrow backbone the fallback thumbnail plays few frames, and none at 700 kbit/s.
  The link model's queue is short, so this test does not separate the bug from n-delivery6. It passed with the overflow rule that was undone for n-links1.

**Later.** [A speaker says when it sheds](../decisions/announced-shedding.md) supersedes the status above.
