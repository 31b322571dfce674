package speaker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

func (speaker *Speaker) sendPing(now clock.Instant, link *serverLink) {
	kinds := speaker.getActiveKinds(now)
	if speaker.isIdle {
		kinds = speakerwire.NoSource
	}
	speaker.buffer = speakerwire.AppendPing(speaker.buffer[:0], speakerwire.Ping{
		Epoch: speaker.selectPingEpoch(now, link), ViewDigest: speaker.viewDigest,
		Kinds: kinds, Warnings: speaker.getWarnings(now), ThumbnailCount: speaker.getThumbnailCount(now),
		ShedsMain: speaker.streams[media.MainVideo].shedding.isShed, ShedsMiddle: speaker.streams[media.MiddleVideo].shedding.isShed,
		ControlVersion: speaker.stage.version, RestrictionIDs: speaker.stage.restrictions.getPingIDs(), Clock: speaker.readClock(now, link),
		IsForwarder: link == speaker.forwarder && !speaker.isSuperseded, HasPlayer: speaker.config.Player != nil, DeclinesVideo: speaker.downlink.isCongested(now),
		Presentation: speaker.presentation.getReport(now),
	})
	speaker.sendPacket(now, link, speaker.buffer, sentPacket{})
	if link.session != nil {
		link.pingLoss.pendingCounters = append(link.pingLoss.pendingCounters, link.inFlight[len(link.inFlight)-1].counter)
	}
}

// getThumbnailCount lets the thumbnails return one hold after the main video, so that a downlink for only that has it half of the time.
func (speaker *Speaker) getThumbnailCount(now clock.Instant) uint8 {
	if now < speaker.downlink.holdEnd.Add(speaker.downlink.hold) {
		return 0
	}
	return uint8(len(speaker.thumbnails))
}

func (speaker *Speaker) sendRecordingMessage(now clock.Instant, server int, message []byte) {
	if speaker.isMonitor || speaker.getStreamBacklog(now, speaker.links[server]) > maxRecordingBacklog {
		return
	}
	speaker.buffer = append(append(speaker.buffer[:0], speakerwire.RecordingType), message...)
	speaker.sendPacket(now, speaker.links[server], speaker.buffer, sentPacket{})
}

func (speaker *Speaker) requestChunks(now clock.Instant, gaps livechunk.Range) {
	if speaker.forwarder != nil && !speaker.downlink.isCongested(now) {
		speaker.buffer = livechunk.AppendRange(append(speaker.buffer[:0], speakerwire.RequestType), gaps)
		speaker.sendPacket(now, speaker.forwarder, speaker.buffer, sentPacket{})
	}
}

func (speaker *Speaker) handleMessage(now clock.Instant, link *serverLink, messageType byte, body []byte) error {
	switch {
	case messageType == speakerwire.FeedbackType:
		return speaker.handleFeedback(now, link, body)
	case messageType == speakerwire.RecordingType:
		speaker.spool.HandleMessage(now, slices.Index(speaker.links, link), body)
	case messageType == speakerwire.KeyFrameRequestType && len(body) == 1 && body[0] < media.KindCount:
		speaker.handleKeyFrameRequest(now, media.Kind(body[0]))
	case messageType == speakerwire.ViewType:
		digest, view, err := speakerwire.ParseView(body)
		if err == nil {
			speaker.viewDigest, speaker.status.View, speaker.hasView = digest, view, true
		}
		return err
	case messageType == speakerwire.ChunkType:
		return speaker.handleChunk(now, link, &speaker.monitor, body)
	case messageType == speakerwire.ThumbnailType && len(body) > 0 && int(body[0]) < len(speaker.thumbnails):
		return speaker.handleChunk(now, link, &speaker.thumbnails[body[0]], body[1:])
	case messageType == speakerwire.CueType:
		return speaker.handleCue(now, link, body)
	case messageType == speakerwire.TextType:
		return speaker.handleText(now, link, body)
	case messageType == speakerwire.LevelsType:
		levels, err := speakerwire.ParseLevels(body)
		speaker.status.Levels = levels
		return err
	default:
		return fmt.Errorf("message has type %d and a body of %d bytes, expected feedback, a view, a chunk, a key frame request or a recording message", messageType, len(body))
	}
	return nil
}

func (speaker *Speaker) handleChunk(now clock.Instant, link *serverLink, target *monitor, body []byte) error {
	chunk, err := livechunk.ParseChunk(body)
	if offset, isKnown := link.clock.GetOffset(now); err == nil && isKnown {
		chunk.CaptureTime = chunk.CaptureTime.Add(-offset)
		if chunk.Stream.Kind != media.Audio && speaker.downlink.isCongested(now) {
			speaker.downlink.restartBaseline(now) // Video is still leaving the queue.
		}
		target.addChunk(now, &chunk)
	}
	return err
}

// handleCue keeps a cue once, although every server sends it.
func (speaker *Speaker) handleCue(now clock.Instant, link *serverLink, body []byte) error {
	const maxCueCount = 8
	cue, err := speakerwire.ParseCue(body)
	if err != nil || speaker.config.IgnoresCues {
		return err
	}
	if cues := speaker.status.Cues; !slices.Contains(cues, cue) {
		speaker.status.Cues = slices.Concat(cues[max(len(cues)+1-maxCueCount, 0):], []speakerwire.Cue{cue})
	}
	speaker.buffer = speakerwire.AppendCue(speaker.buffer[:0], speakerwire.Cue{ID: cue.ID})
	speaker.sendPacket(now, link, speaker.buffer, sentPacket{})
	return nil
}

func (speaker *Speaker) handleFeedback(now clock.Instant, link *serverLink, body []byte) error {
	feedback, err := speakerwire.ParseFeedback(body)
	if err != nil {
		return err
	}
	if !speaker.applyReceipts(now, link, &feedback) && !feedback.IsRemoved {
		speaker.applyNewRestrictions(now, link, &feedback)
		return nil
	}
	speaker.stage.restrictions.addFeedback(&link.feedback, &feedback, !speaker.isFallback(link))
	link.feedback, link.feedbackTime, link.nextDialTime = feedback, now, now.Add(responseTimeout)
	link.calendar.addSample(feedback.SendTime.Sub(now) + time.Duration(speaker.env.GetWallTime().UnixNano()-feedback.UnixNanoseconds))
	speaker.updateStage(now, &link.feedback)
	speaker.refusalReason, speaker.minGeneration = "", max(speaker.minGeneration, feedback.MinGeneration)
	speaker.highestEpoch = max(speaker.highestEpoch, feedback.HighestEpoch)
	if speaker.epochTime == 0 {
		speaker.epochTime = now.Add(epochDelay)
	}
	if link == speaker.forwarder {
		speaker.feedback = feedback
	}
	if !speaker.isAnnounced && speaker.epoch != 0 && feedback.HighestEpoch == speaker.epoch {
		speaker.releaseHeldFrames(now)
	}
	switch ownEpoch := cmp.Or(speaker.epoch, speaker.steppedEpoch); {
	case ownEpoch == 0 || feedback.HighestEpoch <= ownEpoch || speaker.isSuperseded:
	case !feedback.IsHighestEpochRunning && !speaker.isIdle:
		if speaker.epoch != 0 { // Players drop this program's epoch, although the other program has ended.
			speaker.startEpoch(now)
		}
	default:
		speaker.isSuperseded = true
		speaker.env.Logger.Error("a later program publishes with the same speaker ID", "speaker", speaker.id)
	}
	speaker.sendQueuedChunks(now)
	return nil
}
