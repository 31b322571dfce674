package rescue

import (
	"math"
	"time"

	"example.com/meshrelay/internal/clock"
)

const (
	// Unlimited is the limit of a meeting whose regions need no other than their own.
	Unlimited = math.MaxFloat64
	// extraAttendeeCount is added to a cell's attendees, because its first seeds cost the same for few as for many.
	extraAttendeeCount = 5
	// The bucket of a limit holds limitDepthDuration of its rate, and may be overdrawn by as much.
	limitDepthDuration = 1500 * time.Millisecond
)

// meetingLimit is a second token bucket, for a cell's part of the cap of the whole meeting.
//
// It is charged for all egress, but refuses no control message and no seed with a large subtree. These deliver
// many times their cost, so refusing them would raise the meeting's egress share.
type meetingLimit struct {
	isActive     bool
	rate, tokens float64
}

func (limit *meetingLimit) addTokens(byteCount float64) {
	depth := limit.rate * limitDepthDuration.Seconds()
	limit.tokens = min(max(limit.tokens+byteCount, -depth), depth)
}

func (limit *meetingLimit) canSpend(priority Priority, byteCount int) bool {
	if !limit.isActive || priority == ControlPriority || priority == SeedPriority || priority == MainSeedPriority {
		return true
	}
	return limit.tokens-float64(byteCount) >= reserves[priority]*limit.rate*depthDuration.Seconds()
}

// SetMeetingLimit takes the result of MeetingBudget.UpdateLimit.
func (budget *Budget) SetMeetingLimit(now clock.Instant, ratePerAttendee float64) {
	budget.refillTokens(now)
	limit := &budget.limit
	if ratePerAttendee == Unlimited {
		*limit = meetingLimit{}
		return
	}
	limit.rate = ratePerAttendee * float64(budget.attendeeCount+extraAttendeeCount)
	if !limit.isActive {
		limit.isActive, limit.tokens = true, limit.rate*depthDuration.Seconds()
	}
}

// GetMeetingLimit returns the cell's part of the cap of the whole meeting in bytes per second, or Unlimited.
func (budget *Budget) GetMeetingLimit() float64 {
	if !budget.limit.isActive {
		return Unlimited
	}
	return budget.limit.rate
}
