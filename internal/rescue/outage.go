package rescue

import (
	"time"

	"example.com/meshrelay/internal/clock"
)

const (
	// outageDuration spans the failover and every window that contains it.
	outageDuration = 6 * time.Second
	// outageAudioShare is a quarter of reservedAudioShare, because the rate can fall that far when a failover stops the video.
	outageAudioShare = reservedAudioShare / 4
)

// detectOutage starts or extends an outage if this cell was frozen, or if the summary of a sibling with
// delivery is overdue. Attendees then move between cells faster than loans and reports follow them, and
// in a rolling restart they move again within seconds. journal/outages.md has the effect of each rule.
func (budget *Budget) detectOutage(now clock.Instant) {
	hasOutage := now.Sub(budget.lastDelivery) > claimLifetime
	for index := range budget.siblings {
		other := &budget.siblings[index]
		hasOutage = hasOutage || other.deliveredRate > 0 && now < other.expiry && !other.hasClaim(now)
	}
	if hasOutage {
		budget.outageEnd = now.Add(outageDuration)
	}
}

// HasOutage reports whether this cell or a sibling with delivery was silent within outageDuration.
func (budget *Budget) HasOutage(now clock.Instant) bool { return now < budget.outageEnd }

// isIsolated reports whether the summaries of all siblings have expired. They cannot tell this cell from a
// failed one. A cell that shares its server with others is never isolated.
func (budget *Budget) isIsolated(now clock.Instant) bool {
	lastExpiry := clock.Instant(0)
	for index := range budget.siblings {
		lastExpiry = max(lastExpiry, budget.siblings[index].expiry)
	}
	return lastExpiry != 0 && now >= lastExpiry
}

// getRemainingDelivery returns the sibling's delivery without what has moved to this cell, which now has
// deliveredRate. Counted twice, it would seem to collapse when an overdue summary expires.
func (other *sibling) getRemainingDelivery(now clock.Instant, deliveredRate float64) float64 {
	if other.hasClaim(now) {
		return other.deliveredRate
	}
	return max(other.deliveredRate-max(deliveredRate-other.receiverDeliveredRate, 0), 0)
}
