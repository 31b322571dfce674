package speaker

import (
	"cmp"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/spool"
)

// getInput is spool.Config.GetInput.
func (speaker *Speaker) getInput(now clock.Instant) spool.Input {
	input := spool.Input{
		Epoch: cmp.Or(speaker.epoch, speaker.offlineEpoch, speaker.epochLinks.standbyEpoch), State: speaker.getAirState(),
		HasSource: !speaker.isIdle, Timestamp: speaker.getTimestamp(now), ControlVersion: speaker.stage.version,
	}
	if input.EndTimestamp = input.Timestamp; input.State == recording.AirOpen {
		input.EndTimestamp = speaker.getTimestamp(speaker.getInputEnd())
	}
	return input
}

func (speaker *Speaker) getTimestamp(instant clock.Instant) uint32 {
	return uint32(max(instant.Sub(speaker.originTime), 0) / media.TimestampUnit)
}

// recordRevision adds revision, which can be nil, to the closing record unless an earlier frame has brought it.
func (speaker *Speaker) recordRevision(revision *media.SourceRevision) {
	if revision == nil || revision.TotalDuration <= speaker.revisedDuration {
		return
	}
	speaker.spool.AddRevision(recording.Revision{
		First: speaker.getTimestamp(revision.StartTime), End: speaker.getTimestamp(revision.EndTime) + 1,
		Duration: uint32(min((revision.TotalDuration-speaker.revisedDuration)/media.TimestampUnit+1, recording.MaxRevisionDuration)),
	})
	speaker.revisedDuration = revision.TotalDuration
}

// getAirState tells whether a frame that has yet to reach the spool can be on air.
func (speaker *Speaker) getAirState() recording.AirState {
	switch state := speaker.stage.state; {
	case speaker.isEncoderBehindAirEnd() || len(speaker.heldFrames) > 0 && speaker.limitGuestMark(media.OnAir) == media.OnAir:
		return recording.AirOpen
	case state.Phase == control.Ended:
		return recording.AirEnded
	case speaker.stage.isKnown && state.GetMark(media.MainVideo) != media.OnAir:
		return recording.AirOff
	case speaker.isIdle || speaker.isSuperseded || speaker.limitGuestMark(media.OnAir) != media.OnAir:
		return recording.AirIdle
	}
	return recording.AirOpen
}

// getInputEnd returns the capture time before which the source has delivered all its frames, and the spool has them.
func (speaker *Speaker) getInputEnd() clock.Instant {
	if len(speaker.heldFrames) > 0 {
		return getUndelayedTime(&speaker.heldFrames[0].Frame)
	}
	return min(speaker.getDeliveredTime(), speaker.unconvertedTime)
}

func (speaker *Speaker) getDeliveredTime() clock.Instant {
	audio, video := &speaker.streams[media.Audio], &speaker.streams[media.MainVideo]
	return min(max(audio.captureTime, video.captureTime), max(audio.convertedTime, video.convertedTime))
}

// isEncoderBehindAirEnd reports whether a connected encoder or its transcoder can still have a backlog from the last time on air.
func (speaker *Speaker) isEncoderBehindAirEnd() bool {
	periods, audio, video := speaker.stage.onAirPeriods[media.MainVideo], &speaker.streams[media.Audio], &speaker.streams[media.MainVideo]
	inputEnd := speaker.unconvertedTime
	if !speaker.isIdle && !speaker.isSuperseded && (audio.isFromEncoder || video.isFromEncoder) {
		inputEnd = min(inputEnd, speaker.getDeliveredTime())
	}
	return len(periods) > 0 && inputEnd < periods[len(periods)-1].end
}
