package speaker

import (
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

// presentation follows since when the speaker has shared a screen on stage, which a server that missed the start cannot know.
type presentation struct {
	count uint64
	// startTime is the live time of the first frame, or 0. latestTime is that of the latest video frame.
	startTime, latestTime clock.Instant
}

func (state *presentation) addFrame(frame *media.Frame, mark media.Mark) {
	if frame.StartsEpoch {
		state.startTime, state.latestTime = 0, 0
	}
	if frame.Kind == media.Audio || frame.GetLiveTime() < state.latestTime {
		return
	}
	state.latestTime = frame.GetLiveTime()
	if !frame.IsPresenting || mark >= media.Backstage {
		state.startTime = 0
	} else if state.startTime == 0 {
		state.count, state.startTime = state.count+1, state.latestTime
	}
}

func (state *presentation) getReport(now clock.Instant) speakerwire.Presentation {
	if state.startTime == 0 {
		return speakerwire.Presentation{}
	}
	return speakerwire.Presentation{Number: state.count, Age: now.Sub(state.startTime)}
}
