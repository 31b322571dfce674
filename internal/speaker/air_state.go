package speaker

import (
	"cmp"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
)

// getAirState tells whether a frame that is captured now can be on air.
func (speaker *Speaker) getAirState() recording.AirState {
	switch state := speaker.stage.state; {
	case speaker.isEncoderBehindAirEnd():
		return recording.AirOpen
	case state.Phase == control.Ended:
		return recording.AirEnded
	case speaker.isIdle || speaker.isSuperseded || speaker.stage.isKnown && state.GetMark(media.MainVideo) != media.OnAir:
		return recording.AirPaused
	}
	return recording.AirOpen
}

// isEncoderBehindAirEnd reports whether a connected encoder or its transcoder can still have a backlog from the last time on air.
func (speaker *Speaker) isEncoderBehindAirEnd() bool {
	periods, audio, video := speaker.stage.onAirPeriods[media.MainVideo], &speaker.streams[media.Audio], &speaker.streams[media.MainVideo]
	return !speaker.isIdle && !speaker.isSuperseded && (audio.isFromEncoder || video.isFromEncoder) && len(periods) > 0 &&
		min(max(audio.captureTime, video.captureTime), max(audio.convertedTime, video.convertedTime)) < periods[len(periods)-1].end
}

// getBacklogEpoch is spool.Config.GetBacklogEpoch.
func (speaker *Speaker) getBacklogEpoch() media.Epoch {
	if periods := speaker.stage.onAirPeriods[media.MainVideo]; !speaker.isEncoderBehindAirEnd() || periods[len(periods)-1].end == clock.Never {
		return 0
	}
	return cmp.Or(speaker.epoch, speaker.offlineEpoch)
}
