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
	// loanHold is how long a lender does without what a summary has offered: the summary's lifetime, and
	// its way to the borrower.
	loanHold = summaryLifetime + 300*time.Millisecond
	// maxLentShare of a cell's floor may be lent. The rest carries the audio of a failover at once.
	maxLentShare = 0.7
	// A cell keeps loadHeadroom times its planned load, and asks for a loan above borrowingShare of its
	// own allowance. No load satisfies both.
	loadHeadroom   = 2.2
	borrowingShare = 0.5
	// A cell's need is urgent if audio and the last picture alone take urgentShare of its own allowance. For
	// such a borrower, a lender keeps only urgentHeadroom times its load, which it can just sustain.
	urgentShare    = 0.7
	urgentHeadroom = 1.35
	// maxBorrowerCount lets the set of borrowers fit one word. A region with more cells is far above its floor.
	maxBorrowerCount = 64
)

// need tells what a loan would pay for.
type need uint8

const (
	noNeed need = iota
	videoNeed
	pictureNeed
)

// Demand is a cell's planned egress in bytes per second.
type Demand struct {
	// PlannedLoad includes the pictures that attendees still wait for.
	// PictureLoad is what audio and the active speaker's thumbnail for all would take, planned or not.
	PlannedLoad, PictureLoad float64
	// IsLimited tells that some attendee lacks video that more egress could give it.
	IsLimited bool
}

// sibling is what another cell of the region last published. Rates are in bytes per second.
type sibling struct {
	// surplus is by how much the sibling's cap exceeds its floor, and loan what it lends to this cell.
	surplus, loan float64
	need          need
	expiry        clock.Instant
}

// offer is the rate that one summary has lent to each of a set of cells.
type offer struct {
	rate      float64
	borrowers uint64
	expiry    clock.Instant
}

// getLentRate returns the most that the cell at index may be using. It may have missed the later offers.
func (budget *Budget) getLentRate(now clock.Instant, index int) (rate float64) {
	for _, offered := range budget.offers {
		if now < offered.expiry && offered.borrowers>>index&1 != 0 {
			rate = max(rate, offered.rate)
		}
	}
	return rate
}

func (budget *Budget) getTotalLentRate(now clock.Instant) (total float64) {
	for index := range budget.siblings {
		total += budget.getLentRate(now, index)
	}
	return total
}

// getLoanBalance returns the rate borrowed minus the rate lent. A lender gives up a rate before any
// borrower learns of it and until after the last has stopped using it, so a lost or late summary only
// lowers the region's total.
func (budget *Budget) getLoanBalance(now clock.Instant) (balance float64) {
	balance = -budget.getTotalLentRate(now)
	for _, other := range budget.siblings {
		if now < other.expiry {
			balance += other.loan
		}
	}
	return balance
}

// BuildSummary returns the message for the other cells, and lends them the part of the floor that this
// cell needs less than they do.
func (budget *Budget) BuildSummary(now clock.Instant, demand Demand) []byte {
	budget.offers = slices.DeleteFunc(budget.offers, func(offered offer) bool { return now >= offered.expiry })
	ownNeed, offered := noNeed, offer{}
	switch {
	case demand.PictureLoad > urgentShare*budget.ownRate:
		ownNeed = pictureNeed
	case demand.IsLimited || demand.PlannedLoad > borrowingShare*budget.ownRate:
		ownNeed = videoNeed
	}
	if askers := budget.findAskers(now, pictureNeed); askers != nil && ownNeed < pictureNeed {
		offered = budget.lendRate(now, askers, urgentHeadroom*max(demand.PlannedLoad, demand.PictureLoad))
	} else if ownNeed == noNeed {
		offered = budget.lendRate(now, budget.findAskers(now, videoNeed), loadHeadroom*demand.PlannedLoad)
	}
	summary := append(binary.AppendVarint(nil, int64(budget.surplus)), byte(ownNeed))
	return binary.AppendUvarint(binary.AppendUvarint(summary, uint64(offered.rate)), offered.borrowers)
}

func (budget *Budget) findAskers(now clock.Instant, asked need) (indexes []int) {
	for index, other := range budget.siblings[:min(len(budget.siblings), maxBorrowerCount)] {
		if other.need == asked && now < other.expiry {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// lendRate splits what exceeds keptRate among askers. One whose part is still lent to another has to wait.
func (budget *Budget) lendRate(now clock.Instant, askers []int, keptRate float64) offer {
	spare := min(budget.ownRate-keptRate, maxLentShare*budget.getFloor(0))
	if askers == nil || spare <= 0 {
		return offer{}
	}
	offered := offer{rate: math.Floor(spare / float64(len(askers))), expiry: now.Add(loanHold)}
	unlent := maxLentShare*budget.getFloor(0) - budget.getTotalLentRate(now)
	for _, index := range askers {
		if increase := max(offered.rate-budget.getLentRate(now, index), 0); increase <= unlent {
			offered.borrowers, unlent = offered.borrowers|1<<index, unlent-increase
		}
	}
	budget.offers = append(budget.offers, offered)
	budget.applyLoans(now)
	return offered
}

// HandleSummary takes the result of BuildSummary of the cell at index. It ignores a malformed one.
func (budget *Budget) HandleSummary(now clock.Instant, index int, summary []byte) {
	reader := binenc.NewReader(summary)
	received := sibling{surplus: float64(reader.ReadVarint()), need: need(reader.ReadUint8()), loan: float64(reader.ReadUvarint()), expiry: now.Add(summaryLifetime)}
	if borrowers := reader.ReadUvarint(); borrowers>>budget.cellIndex&1 == 0 {
		received.loan = 0
	}
	if reader.GetError() == nil && index != budget.cellIndex {
		received.loan = min(received.loan, maxLentShare*budget.getFloor(0))
		budget.siblings[index] = received
	}
}

func (budget *Budget) applyLoans(now clock.Instant) {
	budget.refill(now)
	budget.rate = budget.ownRate + budget.getLoanBalance(now)
	budget.tokens = min(budget.tokens, budget.getDepth())
}
