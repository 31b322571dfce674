package rescue

const (
	// sustainedHeadroom is the fill rate over the load at which a plan is kept, and rescueHeadroom the same
	// with room for key frames and rescues.
	sustainedHeadroom = 1.5
	rescueHeadroom    = 2.2
	tierCount         = 7
)

// Demand is what a cell could send, in bytes per second.
type Demand struct {
	// PictureLoad, ThumbnailLoad and FullLoad give that level to all who take their audio from the server.
	// They do not depend on the present levels, or a loan would change its own cause.
	PictureLoad, ThumbnailLoad, FullLoad float64
	PlannedLoad                          float64
	// MeshlessLoad sends everything to every attendee, as if no peer could upload.
	MeshlessLoad float64
}

// claim is a cell's fill rate without loans, and the rates that it asks for, from the most needed. The zero
// value stands for an unreachable cell.
type claim struct {
	ownRate   float64
	tierRates [tierCount]float64
}

// buildClaim puts what the cell keeps for itself before any other cell's video: its part of the floor, or as
// much of its own rate as it uses. Only a shortage asks for the last tier.
func (budget *Budget) buildClaim(hasShortage bool) claim {
	demand := &budget.demand
	usedRate := rescueHeadroom * max(demand.PlannedLoad, budget.spendingRate)
	keptRate := max(budget.getFloor(budget.attendeeCount), min(usedRate, budget.ownRate))
	own := claim{ownRate: budget.ownRate, tierRates: [...]float64{
		sustainedHeadroom * demand.PictureLoad, min(keptRate, sustainedHeadroom*demand.MeshlessLoad),
		sustainedHeadroom * demand.ThumbnailLoad, sustainedHeadroom * demand.FullLoad, sustainedHeadroom * demand.PlannedLoad, usedRate, 0,
	}}
	if hasShortage {
		own.tierRates[tierCount-1] = rescueHeadroom * demand.MeshlessLoad
	}
	return own
}

func (cell *claim) hasShortage() bool { return cell.tierRates[tierCount-1] > 0 }

// getTargetRates returns the rate of each cell if all meet their first metTierCount tiers, and its sum.
func getTargetRates(claims []claim, metTierCount int) (rates []float64, totalRate float64) {
	rates = make([]float64, len(claims))
	for index, cell := range claims {
		rates[index] = (1 - maxLentShare) * cell.ownRate
		for _, rate := range cell.tierRates[:metTierCount] {
			rates[index] = max(rates[index], rate)
		}
		totalRate += rates[index]
	}
	return rates, totalRate
}

// allocateRates meets one tier after another in all cells, and the same fraction of the first that does not fit.
func allocateRates(claims []claim) []float64 {
	availableRate := 0.0
	for _, cell := range claims {
		availableRate += cell.ownRate
	}
	rates, totalRate := getTargetRates(claims, 0)
	for metTierCount := 1; metTierCount <= tierCount; metTierCount++ {
		nextRates, nextTotalRate := getTargetRates(claims, metTierCount)
		if nextTotalRate > availableRate {
			for index := range rates {
				rates[index] += (nextRates[index] - rates[index]) * (availableRate - totalRate) / (nextTotalRate - totalRate)
			}
			break
		}
		rates, totalRate = nextRates, nextTotalRate
	}
	return rates
}

// planLoans returns the rate that the cell at lender should lend to each cell, or nil. Every cell computes the
// same allocation, and the lenders cover each borrower in proportion to what they can spare.
func planLoans(claims []claim, lender int) []float64 {
	rates, totalSpareRate := allocateRates(claims), 0.0
	for index, cell := range claims {
		totalSpareRate += max(cell.ownRate-rates[index], 0)
	}
	spareRate := claims[lender].ownRate - rates[lender]
	if spareRate <= 0 {
		return nil
	}
	for index, cell := range claims {
		rates[index] = max(rates[index]-cell.ownRate, 0) * spareRate / totalSpareRate
	}
	return rates
}
