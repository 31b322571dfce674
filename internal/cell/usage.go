package cell

import (
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/rescue"
	"example.com/meshrelay/internal/stripe"
)

// seedHeadroom copies of all stripes may be planned beside the audio, whatever the limit of the whole meeting is.
const seedHeadroom = 3

// publishUsage reports to the server's rescue.MeetingBudget.
func (cell *Cell) publishUsage() {
	if cell.config.PublishUsage == nil {
		return
	}
	// Members that have moved to another server no longer report. Those that have just joined report irregularly.
	presentCount := min(2*cell.reportCount, cell.tracker.GetMemberCount()+len(cell.viewers.list))
	usage := rescue.Usage{AttendeeCount: presentCount + cell.waitingCount, DeliveredRate: cell.deliveredRate, EgressRate: cell.budget.GetSpendingRate()}
	cell.config.PublishUsage(usage, cell.ledger.GetPublishedRate(stripe.FullLevel))
}

// HandleMeetingLimit takes the result of rescue.MeetingBudget.UpdateLimit.
func (cell *Cell) HandleMeetingLimit(now clock.Instant, ratePerAttendee float64) {
	cell.budget.SetMeetingLimit(now, ratePerAttendee)
}

// getLimitedAllowance returns the egress that may be planned under the limit of the whole meeting. The tracker plans
// all audio even if the limit refuses it, and must keep the video seeds beside it, which the limit does not refuse.
func (cell *Cell) getLimitedAllowance() float64 {
	audioLoad := float64(cell.tracker.GetServerAudioCount()) * cell.getLevelCost(stripe.AudioLevel)
	return max(cell.budget.GetMeetingLimit()-cell.controlRate, audioLoad+seedHeadroom*cell.getLevelCost(stripe.FullLevel))
}
