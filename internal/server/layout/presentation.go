package layout

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

// presentation follows whether one speaker shares a screen on stage.
type presentation struct {
	isRunning bool
	// startTime is the capture time at which that began, which can precede this server's start. latestTime is that of the latest video chunk.
	startTime, latestTime clock.Instant
	// hasScreen is also true backstage.
	hasScreen bool
	// number is that of the speaker's report from which startTime stems, or 0.
	number uint64
}

// addChunk reports whether chunk starts or ends the presentation.
func (state *presentation) addChunk(chunk *livechunk.Chunk) (hasChanged bool) {
	if chunk.CaptureTime < state.latestTime {
		return false
	}
	state.latestTime, state.hasScreen = chunk.CaptureTime, chunk.Header.IsPresenting
	isPresenting := chunk.Header.IsPresenting && chunk.Mark < media.Backstage
	if isPresenting == state.isRunning {
		return false
	}
	state.isRunning, state.startTime, state.number = isPresenting, chunk.CaptureTime, 0
	return true
}

// NotePresentation dates the presentation of id by the speaker's own report, since this server may have missed its start. Of
// the reports with one number, the least delayed counts.
func (layout *Layout) NotePresentation(now clock.Instant, id media.SpeakerID, number uint64, age time.Duration) {
	state, startTime := &layout.getSpeaker(id).presentation, now.Add(-age)
	if number == 0 || !state.isRunning || number == state.number && startTime >= state.startTime {
		return
	}
	state.startTime, state.number = startTime, number
	layout.HandleTick(now)
}

func (speaker *speakerState) isPresenting(now clock.Instant) bool {
	return speaker.canShow(now, media.MainVideo) && speaker.presentation.isRunning
}

// findPresenter returns the speaker who began to present last, or 0. Servers date a start differently by the delays of their
// paths, so current wins among those within PresenceTimeout.
func (layout *Layout) findPresenter(now clock.Instant, current media.SpeakerID) (presenter media.SpeakerID) {
	var latestTime clock.Instant
	for _, speaker := range layout.speakers {
		startTime := speaker.presentation.startTime
		if speaker.ID == current {
			startTime = startTime.Add(PresenceTimeout)
		}
		if speaker.isPresenting(now) && (presenter == 0 || startTime > latestTime) {
			presenter, latestTime = speaker.ID, startTime
		}
	}
	return presenter
}
