package egress

import "math"

// meetingLimit is a second token bucket, for a cell's part of the cap of the whole meeting. It holds a second of its rate,
// which is infinite in a meeting whose regions need no other limit than their own.
//
// All egress is debited, but it refuses nothing up to PlannedPriority. The plan keeps that within the limit, and to
// refuse a seed or a control message would raise the meeting's egress share.
type meetingLimit struct{ rate, tokens float64 }

func (limit *meetingLimit) addTokens(byteCount float64) {
	limit.tokens = min(max(limit.tokens+byteCount, -limit.rate), limit.rate)
}

func (limit *meetingLimit) canSpend(priority Priority, byteCount int) bool {
	return priority <= PlannedPriority || limit.tokens-float64(byteCount) >= reserveShares[priority]*limit.rate
}

// SetMeetingLimit takes the result of MeetingBudget.UpdateLimit.
func (budget *Budget) SetMeetingLimit(ratePerAttendee float64) {
	limit := &budget.limit
	limit.rate = ratePerAttendee * float64(budget.attendeeCount+1)
	if math.IsInf(limit.rate, 1) {
		limit.tokens = limit.rate
	}
	limit.addTokens(0)
}

// GetMeetingLimit returns the cell's part of the cap of the whole meeting in bytes per second, which may be infinite.
func (budget *Budget) GetMeetingLimit() float64 { return budget.limit.rate }
