package rtpinput

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// minRevision exceeds the fall of ffmpeg's least delay after its first frame.
	minRevision = warningDelay
	// revisionStep limits how often the closing record changes.
	revisionStep = media.MaxErrorBound
	// An initial queue has drained once the publisher has been timely for drainedDuration, in which its least delay fell by under maxSteadyFall.
	drainedDuration, maxSteadyFall = 10 * time.Second, 50 * time.Millisecond
)

// queueReviser measures the part of an initial queue that shows only after the publisher's first frame was published.
// The zero value precedes that frame.
type queueReviser struct {
	// startTime is the least source time of the published frames. startFall is InitialQueue.fall at the first of them.
	startTime clock.Instant
	startFall time.Duration
	// The arrivals have been timely since steadyTime, when InitialQueue.fall was steadyFall.
	steadyTime clock.Instant
	steadyFall time.Duration
	hasDrained bool
	revision   *media.SourceRevision
}

func (reviser *queueReviser) notePublishedFrame(now, sourceTime clock.Instant, fall time.Duration) {
	if reviser.startTime == 0 {
		*reviser = queueReviser{startTime: sourceTime, startFall: fall, steadyTime: now, steadyFall: fall}
	}
	reviser.startTime = min(reviser.startTime, sourceTime)
}

func (reviser *queueReviser) noteArrival(now clock.Instant, queue *InitialQueue) {
	if reviser.startTime == 0 || reviser.hasDrained {
		return
	}
	if queue.lateness >= stepThreshold || queue.fall-reviser.steadyFall >= maxSteadyFall {
		reviser.steadyTime, reviser.steadyFall = now, queue.fall
	}
	reviser.hasDrained = now.Sub(reviser.steadyTime) >= drainedDuration
	fall := queue.fall - reviser.startFall
	isDrift := fall-now.Sub(reviser.startTime)/maxDriftDivisor < minRevision
	if !isDrift && (reviser.revision == nil || fall > reviser.revision.Duration) {
		reviser.revision = &media.SourceRevision{StartTime: reviser.startTime, EndTime: now, Duration: min(fall.Truncate(revisionStep)+revisionStep, maxInitialQueue)}
		reviser.hasDrained = fall >= maxInitialQueue
	}
}
