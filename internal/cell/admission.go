package cell

import (
	"math"

	"example.com/meshrelay/internal/stripe"
)

// peakDeliveryDecay is how much of the peak delivery rate remains after a tick. It bridges the seconds
// between large key frames.
const peakDeliveryDecay = 0.99

// getAdmissionLimit returns the budget that delivery has really earned. While the audience grows, the
// forecast runs seconds ahead of it, and seeds added on the forecast would starve all the others.
func (cell *Cell) getAdmissionLimit() float64 {
	cell.peakDeliveredRate = max(cell.peakDeliveredRate*peakDeliveryDecay, cell.deliveredRate)
	if cell.ledger.GetPublishedRate(stripe.FullLevel) == 0 || cell.isTakingOver() {
		return math.Inf(1)
	}
	return cell.budget.GetAllowance(cell.now, cell.peakDeliveredRate, cell.tracker.GetMemberCount())
}
