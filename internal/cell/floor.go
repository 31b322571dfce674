package cell

import (
	"time"

	"example.com/meshrelay/internal/stripe"
)

const (
	// A meeting of largeMeetingCount attendees has no allowance over its whole length.
	largeMeetingCount = 1000
	// At lowRate bytes per second for each attendee, the floor exceeds the cap for up to 70 attendees. It
	// shrinks with a rate that stays under that for lowRateDuration.
	lowRate         = 115_000
	lowRateDuration = 8 * time.Second
	// minFloorShare still pays for the seeds and the control messages from which the budget grows.
	minFloorShare = 0.1
)

// scaleFloor shrinks the floor of a large meeting with its media rate. Regions of hundreds could otherwise
// stay on their floors, which together pass the meeting's cap.
func (cell *Cell) scaleFloor() {
	expectedCount := 0
	for _, region := range cell.config.Deployment.Regions {
		expectedCount += region.ExpectedAttendeeCount
	}
	share := cell.ledger.GetPublishedRate(stripe.FullLevel) / lowRate
	if cell.lastFullFloorTime == 0 || expectedCount < largeMeetingCount || share == 0 || share >= 1 {
		cell.lastFullFloorTime = cell.now
	}
	if cell.now.Sub(cell.lastFullFloorTime) < lowRateDuration {
		share = 1
	}
	cell.budget.SetFloorShare(max(share, minFloorShare))
}
