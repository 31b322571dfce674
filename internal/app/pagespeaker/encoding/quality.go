package encoding

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// reductionDelay outlasts the time for which one stall shows as congestion.
	reductionDelay = 7 * time.Second
	// restorationDelay makes tries of a higher quality rare, since attendees lose the main video during one that fails.
	restorationDelay  = 2 * time.Minute
	maxReductionCount = 2
)

// Quality lowers the main video while the uplink cannot carry it. The zero value is ready for use.
type Quality struct {
	reductionCount int
	isCongested    bool
	// changeTime is the last change of either.
	changeTime clock.Instant
}

// UpdateShare takes speaker.Status.IsCongested, and returns the share of the full bit rate and pixel count to use.
func (quality *Quality) UpdateShare(now clock.Instant, isCongested bool) float64 {
	switch elapsed := now.Sub(quality.changeTime); {
	case isCongested != quality.isCongested:
		quality.isCongested, quality.changeTime = isCongested, now
	case isCongested && elapsed >= reductionDelay:
		quality.reductionCount, quality.changeTime = min(quality.reductionCount+1, maxReductionCount), now
	case elapsed >= restorationDelay:
		quality.reductionCount, quality.changeTime = max(quality.reductionCount-1, 0), now
	}
	return 1 / float64(int(1)<<quality.reductionCount)
}
