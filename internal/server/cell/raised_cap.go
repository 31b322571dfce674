package cell

import "example.com/meshrelay/internal/protocol/media/stripe"

// getRaisedDeliveryRate returns the delivery, in bytes per second, that earns what an operator has added to the cap. The
// added points count on the whole programme for each attendee, played or not. Counted on delivery they would do nothing
// where they are needed: audio from a server costs three times what it delivers.
func (planner *loadPlanner) getRaisedDeliveryRate() float64 {
	if planner.control == nil {
		return 0
	}
	configured := planner.config.Settings.Egress.Cap
	return (planner.control.GetEgressCap(configured)/configured - 1) * planner.ledger.GetPublishedRate(stripe.FullLevel) * float64(planner.reportCount)
}
