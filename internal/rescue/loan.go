package rescue

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/clock"
)

const (
	// summaryLifetime is how long a cell relies on a sibling's summary. It spans three of them.
	summaryLifetime = 1200 * time.Millisecond
	// claimLifetime is how long a sibling takes part in new loans. One lost summary ends that, so that a
	// failed cell's loans return soon.
	claimLifetime = 550 * time.Millisecond
	// loanHold is how long a lender does without what a summary has offered: the summary's lifetime, and
	// its way to the borrower.
	loanHold = summaryLifetime + 300*time.Millisecond
	// maxLentShare of a cell's own rate may be lent. The rest carries the audio of a failover at once.
	maxLentShare = 0.7
	// maxBorrowerCount bounds the size of a summary. Further cells of a region neither lend nor borrow.
	maxBorrowerCount = 64
)

// sibling is what another cell of the region last published. Rates are in bytes per second.
type sibling struct {
	claim
	deliveredRate float64
	attendeeCount int
	// receiverDeliveredRate is this cell's delivery when the summary arrived.
	receiverDeliveredRate float64
	// loan is what the sibling lends to this cell.
	loan   float64
	expiry clock.Instant
}

func (other *sibling) hasClaim(now clock.Instant) bool {
	return now < other.expiry.Add(claimLifetime-summaryLifetime)
}

// offer is what one summary has lent to the cell at borrower.
type offer struct {
	// rate shrinks in proportion when the lender's own rate falls below ownRate, as it does in the next summary.
	rate, ownRate float64
	borrower      int
	expiry        clock.Instant
	// grantedBytes are the tokens that go with an increase of the loan.
	grantedBytes float64
}

// getLentRates returns the most that each cell may be using of ownRate. It may have missed the later offers.
func (budget *Budget) getLentRates(now clock.Instant, ownRate float64) (rates [maxBorrowerCount]float64, totalRate float64) {
	for _, offered := range budget.offers {
		if rate := offered.rate * min(ownRate/offered.ownRate, 1); now < offered.expiry && rate > rates[offered.borrower] {
			rates[offered.borrower], totalRate = rate, totalRate+rate-rates[offered.borrower]
		}
	}
	return rates, min(totalRate, maxLentShare*ownRate)
}

// addLoans returns ownRate with the rate borrowed and without the rate lent. A lender gives up a rate before
// any borrower learns of it and until after the last has stopped using it, so a lost or late summary only
// lowers the region's total.
func (budget *Budget) addLoans(now clock.Instant, ownRate float64) float64 {
	_, lentRate := budget.getLentRates(now, ownRate)
	rate := ownRate - lentRate
	for _, other := range budget.siblings {
		if now < other.expiry {
			rate += other.loan
		}
	}
	return rate
}

// listClaims returns the claims of the cells that take part in loans, or nil if this cell does not.
func (budget *Budget) listClaims(now clock.Instant, own claim) []claim {
	if budget.cellIndex >= maxBorrowerCount {
		return nil
	}
	claims := make([]claim, min(len(budget.siblings), maxBorrowerCount))
	for index := range claims {
		if other := &budget.siblings[index]; other.hasClaim(now) {
			claims[index] = other.claim
		}
	}
	claims[budget.cellIndex] = own
	return claims
}

// getCreditRate returns by how much loans would raise the fill rate if the bucket ran low now. A bucket that
// is low has received its loans, but its own come back only after loanHold, which its tokens bridge.
func (budget *Budget) getCreditRate(now clock.Instant) float64 {
	claims := budget.listClaims(now, budget.buildClaim(now, true))
	if claims == nil {
		return 0
	}
	rate := allocateRates(claims)[budget.cellIndex]
	if now < budget.shortageEnd {
		rate = min(rate, budget.ownRate)
	}
	return max(rate-budget.rate, 0)
}

// IsSummaryDue reports whether the next summary cannot wait for its interval, because the bucket of this cell
// or of a sibling has just run low.
func (budget *Budget) IsSummaryDue() bool { return budget.isSummaryDue }

// BuildSummary returns the message for the other cells, and lends them the rate that they need more than
// this cell.
func (budget *Budget) BuildSummary(now clock.Instant, demand Demand) []byte {
	budget.offers = slices.DeleteFunc(budget.offers, func(offered offer) bool { return now >= offered.expiry })
	budget.demand, budget.isSummaryDue = demand, false
	own := budget.buildClaim(now, now < budget.shortageEnd)
	summary := binary.AppendUvarint(nil, uint64(budget.attendeeCount))
	for _, rate := range append([]float64{budget.deliveredRate, own.ownRate}, own.tierRates[:]...) {
		summary = binary.AppendUvarint(summary, uint64(rate))
	}
	for _, offered := range budget.lendRate(now, own) {
		summary = binary.AppendUvarint(append(summary, byte(offered.borrower)), uint64(offered.rate))
		summary = binary.AppendUvarint(summary, uint64(offered.grantedBytes))
	}
	return summary
}

// lendRate records and returns this cell's part of the loans that even out the region's claims. A rate that
// is still lent to one cell reaches another only after loanHold.
func (budget *Budget) lendRate(now clock.Instant, own claim) []offer {
	claims := budget.listClaims(now, own)
	if claims == nil {
		return nil
	}
	budget.applyLoans(now)
	lentRates, totalRate := budget.getLentRates(now, own.ownRate)
	// The tokens above the depth stay, because a key frame or a storm may be about to reach this cell too.
	firstIndex, tokenSeconds := len(budget.offers), min(max(budget.tokens, 0), budget.depth)/budget.rate
	for borrower, rate := range planLoans(claims, budget.cellIndex) {
		if rate = min(rate, lentRates[borrower]+maxLentShare*own.ownRate-totalRate); rate >= 1 {
			increase := max(rate-lentRates[borrower], 0)
			totalRate, budget.tokens = totalRate+increase, budget.tokens-increase*tokenSeconds
			budget.offers = append(budget.offers, offer{rate: rate, ownRate: own.ownRate, borrower: borrower, expiry: now.Add(loanHold), grantedBytes: increase * tokenSeconds})
		}
	}
	budget.applyLoans(now)
	return budget.offers[firstIndex:]
}

// HandleSummary takes the result of BuildSummary of the cell at index, at most once. It ignores a malformed one.
func (budget *Budget) HandleSummary(now clock.Instant, index int, summary []byte) {
	reader := binenc.NewReader(summary)
	received := sibling{attendeeCount: readAttendeeCount(&reader), deliveredRate: float64(reader.ReadUvarint()), expiry: now.Add(summaryLifetime)}
	received.ownRate, received.receiverDeliveredRate = float64(reader.ReadUvarint()), budget.deliveredRate
	for tier := range received.tierRates {
		received.tierRates[tier] = float64(reader.ReadUvarint())
	}
	grantedBytes := 0.0
	for reader.GetError() == nil && reader.GetRemainingBytes() > 0 {
		if borrower, rate, byteCount := reader.ReadUint8(), reader.ReadUvarint(), reader.ReadUvarint(); int(borrower) == budget.cellIndex {
			received.loan, grantedBytes = min(float64(rate), maxLentShare*received.ownRate), float64(byteCount)
		}
	}
	if reader.GetError() != nil || index == budget.cellIndex {
		return
	}
	budget.refillTokens(now)
	budget.isSummaryDue = budget.isSummaryDue || received.isMoreUrgentThan(&budget.siblings[index].claim, budget.HasOutage(now))
	budget.siblings[index], budget.tokens, budget.depth = received, budget.tokens+grantedBytes, budget.depth+grantedBytes
	budget.applyLoans(now)
}

func readAttendeeCount(reader *binenc.Reader) int {
	return int(min(reader.ReadUvarint(), math.MaxInt32))
}

func (budget *Budget) applyLoans(now clock.Instant) {
	budget.refillTokens(now)
	budget.rate = budget.addLoans(now, budget.ownRate)
	budget.applyWindowLimit(now)
	budget.trimTokens()
}
