package layout

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

// presentation follows whether one speaker shares a screen on stage.
type presentation struct {
	// startTime is the capture time at which that began, or 0. latestTime is that of the latest video chunk.
	startTime, latestTime clock.Instant
	// hasScreen is also true backstage.
	hasScreen bool
}

// addChunk reports whether chunk starts or ends the presentation.
func (state *presentation) addChunk(chunk *livechunk.Chunk) (hasChanged bool) {
	if chunk.CaptureTime < state.latestTime {
		return false
	}
	state.latestTime, state.hasScreen = chunk.CaptureTime, chunk.Header.IsPresenting
	isPresenting := chunk.Header.IsPresenting && chunk.Mark < media.Backstage
	if isPresenting == (state.startTime != 0) {
		return false
	}
	if state.startTime = 0; isPresenting {
		state.startTime = chunk.CaptureTime
	}
	return true
}

func (speaker *speakerState) isPresenting(now clock.Instant) bool {
	return speaker.canShow(now, media.MainVideo) && speaker.presentation.startTime != 0
}

// findPresenter returns the speaker who began to present last, or 0. A restarted server sees all presentations begin within
// PresenceTimeout, so current wins among those.
func (layout *Layout) findPresenter(now clock.Instant, current media.SpeakerID) (presenter media.SpeakerID) {
	var latestTime clock.Instant
	for _, speaker := range layout.speakers {
		startTime := speaker.presentation.startTime
		if speaker.ID == current {
			startTime = startTime.Add(PresenceTimeout)
		}
		if speaker.isPresenting(now) && startTime > latestTime {
			presenter, latestTime = speaker.ID, startTime
		}
	}
	return presenter
}
