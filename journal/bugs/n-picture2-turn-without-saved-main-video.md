# n-picture2: the programme showed a silent speaker during a turn without saved main video

**Finder.** A tester (a model), on the picture.

**Symptom.** A speaker talked over an uplink of 800 kbit/s, and their program was killed before it had resent its spool. In 10 s attendees saw
300 frames of their thumbnail, and the programme had 287 frames of a silent speaker.

**Cause.** The history notes such a turn as one of the main video, and `selectPicture` used a thumbnail only for a source without any main frame.

**Fix.** `findFallbackShots` substitutes the thumbnail where a shot lacks main video for over 2.9 s. Main video that is decodable for under 1 s does not
end such a gap. A recording without such a gap gives the same programme as before. The first version missed a source with no main frame on air.

**Tests.** `TestProgrammeHasTheThumbnailOfATurnWithoutSavedMainVideo` fails without the fix, and `TestProgrammeHasTheThumbnailOfASpeakerWithoutMainVideoOnAir`
with its first version. `TestProgrammeHasTheThumbnailUntilMainVideoIsResent` covers a partial resend. On real processes the programme had the
300 thumbnail frames and none of the silent speaker.

**Cost.** Such a programme has two picture sizes, so its MP4 is transcoded. If shedding starts during a turn, the servers note no shot for the 4 to 8 s
before they switch to the thumbnail. Without saved main video, the programme can still show another speaker for that time.
