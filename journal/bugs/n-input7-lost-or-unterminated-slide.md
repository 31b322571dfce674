# n-input7: a backstage slide was repeated on air after its successor was lost or held

**Found by** a tester (a model) of the clients, as the remainder of [an earlier fix](outdated-slide-is-repeated.md).

**Symptom.** ffmpeg 9 changed its slide backstage by WHIP, while a firewall dropped the video's 13 packets and none of the audio. The programme had the earlier slide, and the export exited with 0.

| Cause | Fix |
| --- | --- |
| No later packet of a paused video shows the loss of a whole picture. | While other packets arrive, the receiver requests the video's next packet every 200 ms. An encoder ignores that unless it has sent it. |
| ffmpeg retransmits on a repair stream, which pion returns only at the start of a read of the original one. With the request alone, the real case still failed. | A read of such a track times out after 20 ms. |
| A picture in MPEG-TS without a length that fills its last transport packet, about 1 in 184, waited for the next one. | It ends once only other streams have continued for 150 ms. |
| The same can happen to a main picture of over 65,535 bytes in the transcoder's output, whose thumbnail then counted as both. | The main video has its own time of replacement. |

The real case now exports the current slide, with and without the firewall.

**Cost.** Five RTCP packets a second for each paused layer of a WHIP encoder.

**What has no fix.**

- Encoder A keeps its slide. Encoder B changes it, all packets of that picture are lost, and it neither retransmits nor answers a key frame request. The same packets arrive, unless B sends [sender reports](#a-loss-that-sender-reports-show) during the pause. A's slide must be shown, so B's earlier one is.
- By SRT without audio, a picture that fills its last packet has the packets of an encoder that stalls within a picture. Ending it would show a damaged one, so it waits for the next. No earlier slide is repeated meanwhile.

**Open.** With B-frames or interlacing, ffmpeg's decoder keeps the last slide until the next picture. The earlier one is not aired as current, and [the export waits](n-input10-slides-and-audio-in-a-transcoder.md). No fix was tried: it needs a second transcoder that decodes from the last key frame.
Marked: `TestLastReorderedOrInterlacedPictureIsPublishedInItsPause`.

**Tests.** `TestFFmpegRetransmitsALastPictureThatWasLostWhole`, `TestSlideThatWasLostWholeIsRequestedAndReplacesItsPredecessor`, `TestPictureThatFillsItsLastTransportPacketEndsWhileAudioContinues` and
`TestMainPictureWhoseSuccessorHasLeftTheTranscoderOnlyAsAThumbnailIsNotRepeatedAsCurrent`.
Marked: `TestSlideWhoseSuccessorWasLostAloneIsNotRepeatedAsCurrent` and `TestPictureThatFillsItsLastTransportPacketDoesNotWaitForTheNext`.

## Partial losses, outages and stalls

**Found by** a tester (a model) of the fixes. The backstage slide was aired and exported with exit status 0 in each case, also before those fixes.

| Cause | Fix |
| --- | --- |
| A picture that arrived in part, or could not be decoded, did not count as a replacement. | While the layer has such a picture, a repetition is dated at its last whole one. |
| A repetition started while no packet arrived, in an outage or a stall across the command. | It waits for a packet after its request. |
| After a stall, the slide counted as current although the encoder was seconds behind. | If the audio is 0.6 s late or more, a repetition has the audio's source time. |
| By SRT, a loss dropped the picture before the receiver. | A loss since the last picture counts as its replacement. |

The tester's five cases now have the current slide or none, and its controls have the current one.

**Cost.** After a loss by SRT backstage, an unchanged slide is not shown on air until the next key frame. A repetition waits for the encoder's next packet, up to 0.4 s with discontinuous audio.

**Tests.** `TestSlideWhoseSuccessorIsIncompleteIsNotRepeatedAsCurrent`, `TestSlideOfAStalledOrLateEncoderIsNotRepeatedAsCurrent` and `TestPictureFromBeforeALossIsNotRepeatedAsCurrent`.

**Regression of that fix,** found by another tester (a model). With an SRT latency of 0.8 s or more the audio is always that late, so the repetition after going on air was off air, and the slide came up to 2.4 s later.
The repetition now waits until the audio has reached the command, which costs the latency. A speaker who is muted on stage still waits for the next request. `TestSlideGoesOnAirOneTransportDelayAfterTheCommand`.

## The last picture after motion, and each slide's thumbnail

**Found by** a tester (a model) of the fixes, and the thumbnails by a developer (a model) who counted them.

**Symptom.** By RTMP and SRT, the last main picture before about every second pause stayed in the transcoder. So did the thumbnail of every slide, so a speaker who went on air with a slide had no thumbnail.

**Cause.** ffmpeg's muxer holds its latest packet until it has a later one of any stream.

**Fix.** A third stream has a tiny copy of each picture, 5 ms later, which the agent discards. A second pipe is not available on Windows, and a second process would decode everything twice.

**Cost.** One more picture of 16x16 pixels is encoded for each one.

**Tests.** `TestLastPictureOfAMovingVideoIsPublishedInItsPause` and `TestThumbnailOfEachSlideIsPublishedBeforeTheNextSlideArrives`.

## A pause after motion

**Symptom.** With that picture released, a speaker who went on air in the pause still had none, and the export exited with 0.

**Cause.** A repetition starts at the last key frame, which showed an earlier picture from backstage.

**Fix.** After a pause of 2 s in which the audio goes on, the agent starts another transcoder on the packets since the encoder's last key frame. Its first output is the last picture as a key frame.
A picture that was skipped after a gap in the continuity counter now counts as a replacement, since its predecessor could otherwise be aired this way.
The tester's case now shows the current picture 0.7 s after Go live, live and in the export, by RTMP and by SRT.

**Rejected.** Replaying the packets into the running transcoder would give off-air pictures new timestamps. A second, temporary transcoder leaves the first one's next picture without its reference.

**Cost.** One start of ffmpeg, the decoding of one group of up to 600 pictures, and one key frame for each such pause. A picture that arrives meanwhile waits for that. The recording has the last picture twice.
A video that freezes backstage at its source has the packets of a pause, so its last picture now goes on air too.

**What remains.** It needs progressive H.264 without B-frames. A live encoder with B-frames holds the last slide itself.

**Tests.** `TestLastPictureOfAPausedVideoBecomesAKeyFrame`, `TestStillKeyFrameNeedsAPauseAndADecodableGroup` and `TestAudioReportsAPictureThatWasSkippedAfterALoss`.

## A turn shorter than SRT's latency

**Found by** a tester (a model), as a regression of the wait for the audio.

**Symptom.** With a latency of 2 s, a turn of 1.5 s had no slide in the export, which exited with 0.

**Cause.** The audio showed the slide to be current only after the turn, when a repetition is off air.

**Fix.** The recording then gets a copy that is dated within the turn. The case now has the slide 0.1 s after its first sound. Attendees get nothing of such a turn, as before.

**Cost.** One key frame in the recording.

**Test.** `TestTurnThatIsShorterThanTheTransportDelayHasItsSlideUnlessThatWasReplaced`.

## A loss that sender reports show

If the packet count rises between two sender reports of a layer, and no packet has arrived since before the first, the last picture now counts as replaced.
Comparing the counts with the packets received would also cover the first interval, but a report is read by another goroutine and can overtake them in either direction.
ffmpeg sends no report in a pause, so this has only deterministic tests.

**Cost.** An encoder that counts padding on a repair stream gets no repetition of a slide, and must answer key frame requests.

**Tests.** `TestSlideWhoseLostSuccessorASenderReportCountsIsNotRepeatedAsCurrent` and `TestSlideIsRepeatedAsCurrentIfASenderReportOvertakesItOrCountsNoFurtherPacket`.

**Regression,** found by a tester (a model). A slide that overtook the report before it counted as replaced, in 3 of 12 turns. The last packet must now precede the first report by 200 ms.
`TestSlideThatOvertakesTheSenderReportBeforeItIsRepeatedAsCurrent`.

## No fix: a paused video without audio

Encoder A has no audio, and keeps its slide. Encoder B has stalled, and has changed its slide backstage. Neither sends a packet, so B's slide must stay off air, and A's does too until its next picture.
[The export waits](n-input15-whole-turn-is-late.md) while that encoder is connected. Marked: `TestSlideWithoutAudioIsRepeatedOnRequest`.

## Layers in another order

**Found by** a tester (a model), as a regression of the key frame after motion.

**Symptom.** A slide that arrived while that transcoder started was missing in 9 of 40 later turns, with exit status 0.

**Cause.** Two pictures that enter a transcoder together leave it in any order of layers. The time of the last picture of either layer then fell, and marked both layers as replaced.

**Fix.** Each layer has its own time. The thumbnail stands for the main pictures that it drops. **Cost.** None.

**Test.** `TestEachLayerRepeatsItsSlideAsCurrentOnlyIfThatIsTheLast`.

## Pictures that a decoder or deinterlacer holds

**Fix.** The restart in a pause now also applies to interlaced video and to B-frames. The end of the first transcoder's input releases what it holds, and the second decodes the group again and holds its key frame instead.
So the guess above, that this needs a further transcoder, was wrong. `TestLastReorderedOrInterlacedPictureIsPublishedInItsPause` passes unmarked.

**Cost.** One start of ffmpeg for each pause, and so for each interlaced slide, which appears 2 s late. If a live encoder still holds B-frames from the 250 ms before the last picture, those are dropped.

**What has no fix.**

- Encoder A has sent all its pictures. Encoder B is live, and holds its latest ones for reordering, among them a slide that replaced the last one sent backstage. The packets are the same, so a picture that the decoder held is never repeated as current
  (`TestPictureThatADecoderHeldForReorderingIsNotRepeatedAsCurrent`), and a turn within that pause has no picture.
- If the last picture is 250 ms or more ahead of its decoding time, a whole slide can still arrive before it. Releasing it would drop that slide, so it waits. The timestamps cannot tell; the slices' order counts could, and are not parsed.

**Not built.** After interlaced motion, the key frame for a turn within the pause needs a third transcoder. And when a later picture reveals that one was lost whole, the export could withhold the repetitions in between.
A revision in the closing record applies to all streams, so it would withhold that speaker's audio too. It needs a kind, and helps only an encoder that ignores retransmission requests and key frame requests, and sends no reports.

**Tests.** `TestVideoContinuesAfterAPauseThatReleasedItsHeldPicture`, and two more cases of `TestStillKeyFrameNeedsAPauseAndADecodableGroup`.
