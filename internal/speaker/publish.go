package speaker

import (
	"cmp"
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// maxLiveAge is the age above which a frame that is numbered late goes only to the recording.
	maxLiveAge = 300 * time.Millisecond
	// maxEpochDuration ends an epoch before its timestamps wrap, after which no command could be placed among them.
	maxEpochDuration = 119*time.Hour + epochKeyFrameTimeout
	// Within epochKeyFrameTimeout of that end, a key frame of main video starts the next epoch, so that all its frames are decodable.
	epochKeyFrameTimeout = 10 * time.Minute
)

// splitFrame is a frame with its chunk bodies.
type splitFrame struct {
	media.Frame
	bodies [][]byte
	// isLimited is true if the rate limit keeps the frame from the live path.
	isLimited bool
}

// buildChunks sets mark in the bodies, which the chunks alias.
func (frame *splitFrame) buildChunks(stream media.StreamID, firstCounter uint32, mark media.Mark) []media.Chunk {
	chunks := make([]media.Chunk, len(frame.bodies))
	for index, body := range frame.bodies {
		media.SetBodyMark(body, mark)
		chunks[index] = media.Chunk{Stream: stream, Counter: firstCounter + uint32(index), Body: body}
	}
	return chunks
}

// PublishFrame spools frame if its kind is recorded, and sends it at its live time. Until a server has admitted the speaker, frames are
// held for up to maxHoldDuration. It does not retain frame.Payload.
func (speaker *Speaker) PublishFrame(now clock.Instant, frame media.Frame) error {
	switch state := speaker.getState(); {
	case frame.Kind >= media.KindCount:
		return fmt.Errorf("publish frame: kind is %d, expected below %d", uint8(frame.Kind), media.KindCount)
	case state == Superseded:
		return ErrSuperseded
	case state == Refused || speaker.expiryState == expiredSaving:
		return ErrNotConnected
	case speaker.language != media.OriginalLanguage && frame.Kind != media.Audio:
		return nil // An interpreter's encoder may send a picture, which nobody sees.
	}
	frame.Language = speaker.language
	if age := now.Sub(speaker.originTime); age > maxEpochDuration || (age > maxEpochDuration-epochKeyFrameTimeout && frame.Kind == media.MainVideo && frame.IsKey) {
		speaker.restartTimestamps(now)
	}
	if frame.StartsEpoch {
		speaker.endEpoch(now)
	}
	if !frame.IsRecordingOnly { // A replaced source's last frames are ahead of the clock.
		frame.CaptureTime = min(frame.CaptureTime, now)
	}
	frame.LiveDelay = min(frame.LiveDelay, maxFrameDelay)
	speaker.recordStall(now, &frame)
	bodies, err := media.SplitFrame(frame, speaker.getTimestamp(frame.CaptureTime))
	if err != nil {
		return err
	}
	stream := &speaker.streams[frame.Kind]
	isBacklog := stream.admitFrame(now, &frame)
	if speaker.offlineEpoch != 0 && frame.Kind == media.MainVideo && frame.IsKey && speaker.canStartFirstEpoch(now) {
		speaker.startEpoch(now)
	}
	switch {
	case !frame.Kind.IsRecorded() && (speaker.offlineEpoch != 0 || !speaker.isAnnounced):
		stream.delayedFrames, stream.isInterrupted = nil, true
	case speaker.offlineEpoch != 0:
		speaker.numberFrame(now, splitFrame{frame, bodies, stream.isLimited}, false)
	case !speaker.isAnnounced:
		speaker.holdFrame(now, splitFrame{frame, bodies, stream.isLimited})
	default:
		speaker.numberFrame(now, splitFrame{frame, bodies, stream.isLimited}, !isBacklog)
		speaker.sendQueuedChunks(now)
	}
	if stream.isLimited && frame.Kind.IsRecorded() {
		speaker.spool.NoteUnsentBytes(len(frame.Payload))
		speaker.limitTime = now
		speaker.status.LimitedFrameCount++
		return ErrRateLimited
	}
	return nil
}

func (speaker *Speaker) detectStall(now clock.Instant) {
	if now.Sub(speaker.nextTickTime) > media.MaxErrorBound {
		speaker.resumeTime = now
	}
}

// recordStall extends to now the LatestSourceTime of the first off-air frame that a stall has delayed. The program learns of no
// command during a stall, so an export needs that span to report the frames whose marks are outdated.
func (speaker *Speaker) recordStall(now clock.Instant, frame *media.Frame) {
	stream, dueTime := &speaker.streams[frame.Kind], max(frame.CaptureTime, frame.LatestSourceTime)
	speaker.detectStall(now)
	if frame.LatestSourceTime == 0 || frame.Repeat != media.Original || dueTime < stream.stallEnd || speaker.resumeTime.Sub(dueTime) <= media.MaxErrorBound {
		return
	}
	if speaker.stage.getFrameMark(frame) != media.OnAir && !speaker.stage.wasDelayedFromAir(frame) {
		frame.LatestSourceTime, stream.stallEnd = now, now
	}
}

// restartTimestamps moves the timestamps' origin, which needs a new epoch.
func (speaker *Speaker) restartTimestamps(now clock.Instant) {
	speaker.endEpoch(now)
	speaker.originTime = now.Add(-maxCaptureAge)
}

// endEpoch makes the next frame the first of another epoch.
func (speaker *Speaker) endEpoch(now clock.Instant) {
	if len(speaker.heldFrames) > 0 {
		speaker.spoolHeldFrames(now)
	}
	speaker.updateEpochLinks(now) // No tick may have stored the ending epoch.
	speaker.offlineEpoch = 0
	if speaker.epoch != 0 {
		speaker.minGeneration = max(speaker.minGeneration, speaker.epoch.GetGeneration()+1)
		speaker.startEpoch(now)
	}
}

// startEpoch chooses a new epoch, and has the next tick announce it.
func (speaker *Speaker) startEpoch(now clock.Instant) {
	speaker.minGeneration = max(speaker.minGeneration, speaker.highestEpoch.GetGeneration()+1)
	speaker.epoch, speaker.offlineEpoch = media.NewEpoch(speaker.minGeneration, speaker.env.Random.Uint32()), 0
	speaker.env.Logger.Info("speaker admitted", "speaker", speaker.id, "epoch", uint64(speaker.epoch))
	for kind := range speaker.streams {
		stream := &speaker.streams[kind]
		stream.isInterrupted = stream.nextCounter > 0
		stream.nextCounter = 0
	}
	speaker.nextPingTime = now
}

// numberFrame marks frame, and gives it to the spool and, if isLive and a player could decode it, to the live queue.
func (speaker *Speaker) numberFrame(now clock.Instant, frame splitFrame, isLive bool) {
	stream := &speaker.streams[frame.Kind]
	id := media.StreamID{Epoch: cmp.Or(speaker.epoch, speaker.offlineEpoch), Speaker: speaker.id, Kind: frame.Kind}
	firstCounter := stream.nextCounter
	stream.nextCounter += uint32(len(frame.bodies))
	mark := speaker.stage.getFrameMark(&frame.Frame)
	if frame.GetSourceTime() < speaker.originTime && speaker.stage.precedesKnownState(&frame.Frame) {
		mark = media.Backstage // No timestamp can express its source time, so an export would judge it by a later one.
	}
	speaker.presentation.addFrame(&frame.Frame, mark)
	isLive = isLive && !frame.IsRecordingOnly && (mark != media.OnAir || !speaker.stage.precedesKnownState(&frame.Frame))
	if mark != media.OnAir && speaker.stage.wasDelayedFromAir(&frame.Frame) {
		mark, isLive = media.OnAir, false
	}
	mark = speaker.limitGuestMark(mark)
	isRepeatedPicture := frame.Kind == media.MainVideo && frame.Repeat != media.Original
	if isRepeatedPicture && mark != media.OnAir && speaker.stage.gate.GetMark(frame.Kind, frame.CaptureTime) == media.OnAir {
		speaker.withheldTime = now
	}
	chunks := frame.buildChunks(id, firstCounter, mark)
	if speaker.config.Observer != nil {
		speaker.config.Observer.NoteFrameSent(now, id, firstCounter, &frame.Frame, frame.bodies)
	}
	if frame.Kind.IsRecorded() {
		for _, chunk := range chunks {
			speaker.spool.AddChunk(now, chunk, getUndelayedTime(&frame.Frame))
		}
		speaker.recordRevision(frame.Revision)
	}
	speaker.scheduleFrame(now, frame.Kind, numberedFrame{
		chunks: chunks, sourceTime: frame.GetSourceTime(), liveTime: frame.GetLiveTime(), mark: mark, isLive: isLive && !frame.isLimited, isKey: frame.IsKey,
	})
}
