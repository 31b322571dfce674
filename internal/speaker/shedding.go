package speaker

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// maxShedDeficit exceeds the time that one requested key frame takes to end an interruption.
const maxShedDeficit = time.Second

// shedState tells whether a layer is unusable on the live path for most of the time. The zero value is ready for use.
type shedState struct {
	// deficit is the unusable time less the usable time, from 0 to maxShedDeficit. isShed changes at those bounds.
	deficit time.Duration
	isShed  bool
}

func (state *shedState) addDeficit(duration time.Duration) {
	state.deficit = min(max(state.deficit+duration, 0), maxShedDeficit)
	state.isShed = state.deficit == maxShedDeficit || state.isShed && state.deficit > 0
}

// isStreamUsable reports whether the frames of kind are decodable and leave in time.
func (speaker *Speaker) isStreamUsable(now clock.Instant, kind media.Kind) bool {
	stream, queue := &speaker.streams[kind], speaker.sender.queues[kind]
	return stream.isActive(now) && !stream.isInterrupted && (len(queue) == 0 || now.Sub(queue[0].CaptureTime) <= maxLiveAge)
}

// isResuming reports whether kind has recently failed to fit, and no frame is decodable yet because its key frame is still being sent.
func (speaker *Speaker) isResuming(now clock.Instant, kind media.Kind) bool {
	queue := speaker.sender.queues[kind]
	if len(queue) == 0 || !speaker.isCongested(now, kind) {
		return false
	}
	header, _, _ := media.ParseBody(queue[0].Body) // This program has built the body.
	return header.IsKey
}

// updateShedding is called once per tickInterval. A stall that stops the thumbnail too is no reason to show that instead.
func (speaker *Speaker) updateShedding(now clock.Instant) {
	for _, kind := range [...]media.Kind{media.MainVideo, media.MiddleVideo} {
		switch stream := &speaker.streams[kind]; {
		case !stream.isActive(now), speaker.sender.duplicates.isSingleLayer: // Such a thumbnail has no frame that main video lacks.
			stream.shedding = shedState{}
		case speaker.isStreamUsable(now, kind) && len(speaker.sender.queues[kind]) == 0: // The uplink has spare capacity.
			stream.shedding.addDeficit(-2 * tickInterval)
		case speaker.isStreamUsable(now, kind) && !speaker.isResuming(now, kind):
			stream.shedding.addDeficit(-tickInterval)
		case stream.isInterrupted && !stream.isLimited && !speaker.isCongested(now, kind): // Only the encoder's key frame is missing.
		case speaker.isStreamUsable(now, media.ThumbnailVideo):
			stream.shedding.addDeficit(tickInterval)
		}
	}
}
