package cell

import (
	"math"
	"time"

	"example.com/meshrelay/internal/rescue"
	"example.com/meshrelay/internal/stripe"
	"example.com/meshrelay/internal/wire"
)

const (
	// A join costs about joinCostBytes of directives. Joins may always use guaranteedJoinShare of the
	// budget's rate, and more while the bucket is nearly full.
	joinCostBytes       = 3000
	guaranteedJoinShare = 0.3
	// A cell's part of the floor pays for the seeds and the joins of maxSmallBurstCount attendees. A burst
	// has ended after burstEndDelay without a new attendee.
	maxSmallBurstCount = 64
	burstEndDelay      = 500 * time.Millisecond
	// peakDeliveryDecay is how much of the peak delivery rate remains after a tick. It bridges the seconds
	// between large key frames.
	peakDeliveryDecay = 0.99
)

// getRefillTime returns the time in which share of the budget's rate pays for byteCount.
func (cell *Cell) getRefillTime(byteCount int, share float64) time.Duration {
	return time.Duration(float64(byteCount) / (share * cell.budget.GetRate()) * float64(time.Second))
}

// admitJoin paces new members by the budget. A join burst that arrives before anything is delivered would
// otherwise spend the whole floor on directives, and leave nothing for the seeds that raise the budget.
// A member that brings its suppliers needs few directives, and one without a NAT relieves a saturated cell.
func (cell *Cell) admitJoin(join *wire.Join) bool {
	if join.Suppliers[stripe.Base] == wire.NoSupplier && join.Reachability != wire.Open && (cell.tracker.IsSaturated() || cell.isDeferringForSeeds()) {
		return false
	}
	if join.Suppliers[stripe.Base] != wire.NoSupplier || cell.budget.CanSpend(cell.now, rescue.ExcessPriority, joinCostBytes) {
		return true
	}
	return cell.joinLimiter.ConsumeTokens(cell.now, cell.getRefillTime(joinCostBytes, guaranteedJoinShare), tickInterval)
}

// isDeferringForSeeds reports whether joins wait because the seeds that fund the budget were starved. They do not
// after a small burst: the cell is then short only until the floor returns that it lent before the burst.
func (cell *Cell) isDeferringForSeeds() bool {
	hasSmallBurstEnded := cell.getAudienceCount() <= maxSmallBurstCount && cell.now.Sub(cell.lastFirstJoin) >= burstEndDelay
	return cell.now.Sub(cell.lastFundingDrop) < seedDropMemory && !hasSmallBurstEnded
}

// setWaiting counts the clients whose join is deferred. Their part of the floor pays for the answers to them.
func (cell *Cell) setWaiting(attendee *client, isWaiting bool) {
	if isWaiting && !attendee.isWaiting {
		cell.waitingCount++
	} else if !isWaiting && attendee.isWaiting {
		cell.waitingCount--
	}
	attendee.isWaiting = isWaiting
}

// getAudienceCount returns the number of members and of clients that wait to become one.
func (cell *Cell) getAudienceCount() int { return cell.tracker.GetMemberCount() + cell.waitingCount }

// getAdmissionLimit returns the budget that delivery has really earned. While the audience grows, the
// forecast runs seconds ahead of it, and seeds added on the forecast would starve all the others.
func (cell *Cell) getAdmissionLimit() float64 {
	cell.peakDeliveredRate = max(cell.peakDeliveredRate*peakDeliveryDecay, cell.deliveredRate)
	if cell.ledger.GetPublishedRate(stripe.FullLevel) == 0 || cell.isTakingOver() {
		return math.Inf(1)
	}
	return cell.budget.GetAllowance(cell.now, cell.peakDeliveredRate, cell.getAudienceCount())
}
