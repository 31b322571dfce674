package rescue

import "example.com/meshrelay/internal/clock"

const (
	// sustainedHeadroom is the fill rate over the load at which a plan is kept, and rescueHeadroom the same
	// with room for key frames and rescues.
	sustainedHeadroom = 1.5
	rescueHeadroom    = 2.2
	// maxKeptShare of its own rate is the most that a busy cell keeps. The rest can carry a small cell's video.
	maxKeptShare = 0.9
	// standbyStreamHeadroom also covers the seeds and the audio that a failover sends a second time.
	standbyStreamHeadroom = 1.8
	// standbyShare of regionCapRate may be lent to a backup ahead of main video, and standbyStreamShare, for its standby
	// clients on TCP, ahead of thumbnails. The floor is not included, because a meeting that starts needs all of it.
	standbyShare, standbyStreamShare = 0.13, 0.35
	tierCount                        = 10
	// These tiers are 0 without a shortage or an outage.
	audioTier, shortageTier = 0, 8
)

// Demand is what a cell could send, in bytes per second.
type Demand struct {
	// PictureLoad, ThumbnailLoad and FullLoad give that level to all who take their audio from the server.
	// They do not depend on the present levels, or a loan would change its own cause.
	PictureLoad, ThumbnailLoad, FullLoad float64
	PlannedLoad                          float64
	// ServerOnlyLoad sends everything to every attendee, as if no peer could upload.
	ServerOnlyLoad float64
	// AudioLoad sends audio to every client, and ServerAudioLoad to the members that take it from the server.
	AudioLoad, ServerAudioLoad float64
	// StandbyAudioLoad and StandbyVideoLoad would keep the audio and the mesh of the standby clients if their
	// cell failed. A failed cell cannot lend, so its backup holds this much in advance.
	StandbyAudioLoad, StandbyVideoLoad float64
	// StandbyStreamLoad is the part of StandbyAudioLoad for clients on TCP.
	StandbyStreamLoad float64
}

// claim is a cell's fill rate without loans, and the rates that it asks for, from the most needed. The zero
// value stands for an unreachable cell.
type claim struct {
	ownRate   float64
	tierRates [tierCount]float64
}

// buildClaim lists the tiers. A cell keeps its part of the floor, or as much of its own rate as it uses,
// before any other cell's video. A backup gets video for its standby clients only from what nobody else needs.
// In an outage it claims its part of the floor for them first, because a loan to a cell that fails is lost for loanHold.
func (budget *Budget) buildClaim(now clock.Instant, hasShortage bool) claim {
	demand := &budget.demand
	spendingRate := max(budget.spending.rate-budget.getFloodRate(), 0)
	usedRate := rescueHeadroom * max(demand.PlannedLoad, spendingRate)
	keptRate := max(budget.getFloor(budget.attendeeCount), min(usedRate, maxKeptShare*budget.ownRate))
	standbyStreamRate := min(standbyStreamHeadroom*demand.StandbyStreamLoad, standbyStreamShare*budget.regionCapRate)
	standbyRate := max(min(sustainedHeadroom*demand.StandbyAudioLoad, standbyShare*budget.regionCapRate), standbyStreamRate)
	var audioRate, shortageRate float64
	if now < budget.audioShortageEnd {
		neededRate := spendingRate
		if now.Sub(budget.lastAudioRefusal) < videoBlockDuration {
			neededRate = sustainedHeadroom * budget.rate // Only fresh refusals raise the claim further.
		}
		audioRate = sustainedHeadroom * min(demand.AudioLoad, neededRate)
	}
	if budget.HasOutage(now) {
		audioRate = max(audioRate, min(budget.getFloor(0), sustainedHeadroom*(demand.StandbyAudioLoad+demand.StandbyVideoLoad)))
	}
	if hasShortage {
		shortageRate = rescueHeadroom * (demand.ServerOnlyLoad + demand.StandbyVideoLoad)
	}
	return claim{ownRate: budget.ownRate, tierRates: [...]float64{
		audioRate,
		sustainedHeadroom * demand.PictureLoad,
		min(keptRate, sustainedHeadroom*demand.ServerOnlyLoad),
		sustainedHeadroom*demand.PictureLoad + standbyStreamRate,
		sustainedHeadroom*demand.ThumbnailLoad + standbyRate,
		sustainedHeadroom * demand.FullLoad,
		sustainedHeadroom * demand.PlannedLoad,
		usedRate,
		shortageRate,
		demand.PlannedLoad + demand.StandbyAudioLoad + demand.StandbyVideoLoad,
	}}
}

// IsAudioAtRisk reports whether the audio of the members and of the standby clients together needs more
// than SpendAudioReserve admits, or more than outageAudioShare of the rate in an outage.
func (budget *Budget) IsAudioAtRisk(now clock.Instant) bool {
	share := reservedAudioShare
	if budget.HasOutage(now) {
		share = outageAudioShare
	}
	return budget.demand.ServerAudioLoad+budget.demand.StandbyAudioLoad > share*budget.rate
}

// isMoreUrgentThan reports whether the claim has a shortage of audio or of tokens that previous had not.
// With hasOutage, the audio tier of previous may hold a backup's claim, which a shortage then exceeds.
func (cell *claim) isMoreUrgentThan(previous *claim, hasOutage bool) bool {
	audioRate, previousAudioRate := cell.tierRates[audioTier], previous.tierRates[audioTier]
	return audioRate > sustainedHeadroom*previousAudioRate && (previousAudioRate == 0 || hasOutage) || cell.tierRates[shortageTier] > 0 && previous.tierRates[shortageTier] == 0
}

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
