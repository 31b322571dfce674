package rtpinput

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// The least delay falls by up to 1/driftFallDivisor of the elapsed time without a queue: by a fast clock, and by what DriftAllowance has added.
	driftFallDivisor = maxDriftDivisor / 2
	// minRevision is the resolution of the revisions. It limits how often the closing record changes.
	minRevision = 25 * time.Millisecond
	// maxFallExcess keeps the revisions at that resolution for 25 s after a fall.
	maxFallExcess = media.MaxErrorBound + 2*minRevision
)

// queueReviser reports each arrival that lowers the least delay of a publisher whose earlier frames are published. Those were
// captured that much earlier than their source times state, which only an export can still apply.
type queueReviser struct {
	// startTime is the least source time of the publisher's published frames, or 0.
	startTime clock.Instant
	// lastFall is InitialQueue.fall at lastTime.
	lastTime clock.Instant
	lastFall time.Duration
	// excess is the part of the fall that drift does not explain. Below media.MaxErrorBound it can be jitter.
	// unreportedFall is the fall since that was last 0, less the revisions.
	excess, unreportedFall time.Duration
	// revision is nil or the last one, which can be of an earlier publisher.
	revision *media.SourceRevision
}

func (reviser *queueReviser) startPublisher() { *reviser = queueReviser{revision: reviser.revision} }

func (reviser *queueReviser) notePublishedFrame(sourceTime clock.Instant) {
	if reviser.startTime == 0 || sourceTime < reviser.startTime {
		reviser.startTime = sourceTime
	}
}

// noteArrival takes InitialQueue.fall.
func (reviser *queueReviser) noteArrival(now clock.Instant, fall time.Duration) {
	addedFall, elapsed := max(fall-reviser.lastFall, 0), now.Sub(reviser.lastTime)
	if reviser.lastTime, reviser.lastFall = now, reviser.lastFall+addedFall; reviser.startTime == 0 {
		return
	}
	if reviser.excess -= elapsed / driftFallDivisor; reviser.excess <= 0 {
		reviser.excess, reviser.unreportedFall = 0, 0
	}
	reviser.excess, reviser.unreportedFall = min(reviser.excess+addedFall, maxFallExcess), reviser.unreportedFall+addedFall
	if reviser.excess < media.MaxErrorBound || reviser.unreportedFall < minRevision {
		return
	}
	added := media.SourceRevision{StartTime: reviser.startTime, EndTime: now, TotalDuration: reviser.unreportedFall}
	if reviser.revision != nil {
		added.TotalDuration += reviser.revision.TotalDuration
	}
	reviser.revision, reviser.unreportedFall = &added, 0
}
