package layout

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// ShedTimeout is how long one call of NoteShedding applies.
	ShedTimeout = 600 * time.Millisecond
	// A layer that is shed within relapseWindow after its return to a channel stays replaced for at least relapseHold.
	relapseWindow, relapseHold = time.Minute, 20 * time.Second
)

// shedState tells whether a lower layer replaces one of a speaker's streams.
type shedState struct {
	// The stream is replaced until end. Shedding that begins before relapseEnd is a relapse.
	end, relapseEnd clock.Instant
}

// NoteShedding records that too little of stream is sent to this region for a usable picture.
func (layout *Layout) NoteShedding(now clock.Instant, stream media.StreamID) {
	speaker := layout.findSpeaker(stream.Speaker)
	if speaker == nil || speaker.epoch != stream.Epoch {
		return
	}
	state := &speaker.shedding[stream.Kind]
	if now >= state.end && now < state.relapseEnd {
		state.end = now.Add(relapseHold)
	}
	state.end = max(state.end, now.Add(ShedTimeout))
	if shown := layout.channels[mainIndex].current.stream; shown.Speaker == stream.Speaker && shown.Kind != media.MainVideo {
		state.relapseEnd = state.end.Add(relapseWindow)
	}
}

// canShowLive reports whether speaker, who may be nil, has a stream of kind that is not shed.
func (speaker *speakerState) canShowLive(now clock.Instant, kind media.Kind) bool {
	return speaker.canShow(now, kind) && now >= speaker.shedding[kind].end
}
