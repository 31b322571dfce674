# n-dating11: a speaker's crash can lose more than 150 ms of unsaved media

**Found by** a review (by a model) of the manual against the promises. The released manual limits that loss to 150 ms.

**Symptom.** Two kinds of frames are only in memory for longer: those that an encoder sends ahead of the clock, as ffmpeg does by 0.5 to 2 s,
and those of the first 2.5 s while no server has answered. Neither counts as saved, and no attendee has got them.

**Cause.** The spool takes a frame once it has its final epoch, counter and timestamp.

**Attempts.**

- The pacer published each frame at its arrival. A new publisher's frames then preceded the old one's, which cannot be withdrawn once numbered:
  `TestLongBurstIsPublishedWholeUnlessANewPublisherReplacesIt` failed on decreasing capture times.
- The wait for a server was cut to 50 ms. An ordinary restart then began with an offline epoch, which is never live:
  `TestSpeakerRestartsInTheSameSecondWithHigherEpochs` failed.

**Fix.** After 100 ms, held frames are written to an ordinary spool file under a provisional offline epoch, which only a later start sends.
When they are numbered, one `DiskReplace` puts the final chunks in that file.

- Removing the file and writing another has a window in which a crash loses the frames, or leaves both versions.
- No final chunk is sent, or named in a poll, before the replacement completes. A disk that stalls delays that by at most 150 ms.
  The first version set that limit after it had queued the live frames; `TestCrashLeavesOneVersionOfEachHeldFrame` found it.
- The first version also drew the epoch from the speaker's random source, and kept a link from every withdrawn epoch. Those extra packets
  alone failed four seeded tests of package ingest, which therefore have little margin: `TestNarrowUplinkCarriesAudio` (233 of 550 frames late),
  `TestSpeakerWithANarrowDownlinkHearsAndIsHeard`, `TestServersStayReadyIfAllDownlinksAreCongested` and
  `TestDistantSpeakerWithAnImpairedLinkHasTrueCaptureTimes` (159 ms of error). Their causes were not examined.
- Writing ahead in every start made its first live frames wait for the disk. That shift failed `TestHomesInOneSubnetSupplyEachOther/VPN`
  (2.2 copies against a limit of 2, cause not examined). Deferring the write once a server had answered
  was dropped: it left a loss of 350 ms.

**What remains.** The recording can get those frames twice, in two epochs: after a crash during a longer stall of the disk, or if the speaker's disk is
restored from a copy made while they were held (campaign seeds 543653 and 910070). The checker accepts only the second.

Media ahead of the clock is dated after the crash. That is a condition in the manual, and
`TestMediaAheadOfTheClockIsPublishedWithin150MillisecondsOfItsCaptureTime` replaces the marked test.

**Rerun (Z7).** A real agent without a server was killed 1.2 s into its first frames, and the export lacked at most the last 64 ms in two runs. That part is fixed.
One whose ffmpeg was 2 s ahead of the clock lost those 2 s. That part is open, and `TestMediaAheadOfTheClockReachesTheSpoolWithin150MillisecondsOfItsArrival` is expected to fail.

## The marked test cannot pass

It requires each frame of a lead of 480 ms to be published exactly once, within 150 ms of its arrival. Take two meetings with the same arrivals, in one of which the speaker is muted 200 ms after the last. A published frame is numbered and marked for good.

| The lead is published | Fails |
| --- | --- |
| For attendees | With the mute, they get audio that was captured after their server had it, against promise 6. |
| For the recording only | Without the mute, they hear nothing of a file, all of which arrives with that lead. |

That proves it of the test, and not of the loss. The gateway could hand the speaker a second, withdrawable copy. That file would have to be rewritten every 100 ms for as long as a lead lasts, and each crash would leave up to 100 ms in two epochs.
It was not built: the lead is dated after the crash, nobody has heard it, the encoder's file still has it, and the export exits with 3. A held queue of a live encoder is a true loss, with the same status.
