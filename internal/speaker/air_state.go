package speaker

import (
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
)

// getAirState tells whether a frame that is captured now can be on air.
func (speaker *Speaker) getAirState() recording.AirState {
	switch state := speaker.stage.state; {
	case state.Phase == control.Ended:
		return recording.AirEnded
	case speaker.isIdle || speaker.isSuperseded || speaker.stage.isKnown && state.GetMark(media.MainVideo) != media.OnAir:
		return recording.AirPaused
	}
	return recording.AirOpen
}
