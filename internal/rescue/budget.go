// Package rescue holds a cell's egress under the cap.
//
// A Ledger turns attendees' delivery reports into a credible delivery rate. A Budget is a token bucket
// that fills from that rate, is charged for every byte to attendees, and serves priorities in order. It also
// keeps every 5 s window under the cap. Cells lend their rate to those that need it more.
// A MeetingBudget limits the cells further where the regions' floors would together exceed the cap of a large meeting.
// A Share bounds what one attendee may draw.
// docs/promises.md states the cap and its floor.
package rescue

import (
	"math"
	"time"

	"example.com/meshrelay/internal/clock"
)

const (
	// The floor of a region is floorBytesPerSecond plus floorBytesPerAttendee for each attendee.
	floorBytesPerSecond   = 16_000_000 / 8
	floorBytesPerAttendee = 2_000 / 8
	// depthDuration is the part of the bucket that the priorities divide. Above it the bucket holds up to
	// burstDuration of the mean rate, for a large key frame, as far as the open windows allow.
	depthDuration = 400 * time.Millisecond
	burstDuration = 1200 * time.Millisecond
	// meanRateGain is the weight of one slot in the mean rate, which spans a long key frame interval.
	meanRateGain = 0.025
	// After the rate has risen, the depth follows by depthGrowth of each refill. A bucket that deepened at
	// once would seem empty, refuse rescues and borrow.
	depthGrowth = 0.5
	// capUsage leaves room under the cap for the bucket's depth and for false reports, and floorUsage
	// for the depth alone.
	capUsage   = 0.84
	floorUsage = 0.9
	// videoBlockDuration is how long no video below AudioPriority is sent after audio or control was refused.
	videoBlockDuration = 150 * time.Millisecond
	// A bucket under shortageShare of its depth, just above where rescues are refused, has a shortage for
	// shortageDuration. The cell then borrows all that its siblings can spare.
	shortageShare    = 0.62
	shortageDuration = 3 * time.Second
	// reservedAudioShare of the rate is spent on the audio of attendees without peers before the seeds' main video.
	reservedAudioShare = 0.5
	// The tokens of a failover must last failoverDuration, until the new members' reports raise the rate. They are at
	// most maxFailoverReserve times the depth.
	failoverDuration   = 1500 * time.Millisecond
	maxFailoverReserve = 0.9
	// Replies to hosts without a session are a flood above floodShare of the rate.
	floodShare = 0.05
	// spendingGain is the weight of one slot in the spending rate.
	spendingGain = 0.1
)

// Priority orders the uses of the budget, from the highest.
type Priority uint8

// The priorities.
const (
	// ControlPriority covers control messages and the audio that the mesh passes on. Without either, every
	// attendee would turn to the server, so a flood of audio rescues must not displace them.
	ControlPriority Priority = iota
	// SeedPriority is thumbnail video, and MainSeedPriority main video, for a seed whose subtree raises
	// the fill rate by more than the seed costs. Delivered audio alone permits less egress than the audio of 7% of the
	// attendees costs, so without these seeds the server could not keep anybody's audio. A budget too small for
	// both classes delivers the first one whole, which raises it.
	SeedPriority
	// ReservedAudioPriority is audio that SpendAudioReserve has admitted.
	ReservedAudioPriority
	MainSeedPriority
	// AudioPriority is the audio of one attendee.
	AudioPriority
	// SmallSeedPriority is video for any other seed.
	SmallSeedPriority
	// PicturePriority is the active speaker's thumbnail, the last picture of an attendee.
	PicturePriority
	// RelayRescuePriority is a video rescue or lease that feeds descendants.
	RelayRescuePriority
	// LeafRescuePriority is a video rescue or lease for one attendee.
	LeafRescuePriority
	// ServerFedPriority is the video of an attendee that no peer supplies.
	ServerFedPriority
	// ExcessPriority is a rescue for an attendee that has spent over half of its Share.
	ExcessPriority
	// StandbyPriority is video for a client of another cell that has no deep subtree. When that cell fails, all
	// its members ask at once, and would take the tokens that its seeds need until their reports arrive.
	StandbyPriority
	priorityCount
)

// reserves is the multiple of the depth that each priority leaves to the higher ones. The gap above the
// seeds holds a key frame for all of them.
var reserves = [priorityCount]float64{0, 0.03, 0.07, 0.11, 0.22, 0.26, 0.38, 0.5, 0.54, 0.58, 0.8, 2.4}

// rateMeter has the recent mean, in bytes per second, of the slotBytes of each slot.
type rateMeter struct{ rate, slotBytes float64 }

func (meter *rateMeter) closeSlot() {
	meter.rate, meter.slotBytes = meter.rate+spendingGain*(meter.slotBytes/SlotDuration.Seconds()-meter.rate), 0
}

// Budget is one cell's token bucket, in wire bytes.
type Budget struct {
	capShare float64
	// cellFloor is this cell's fixed part of the region's floor.
	cellFloor float64
	limit     meetingLimit
	// siblings is indexed by cell. The element at cellIndex is not used.
	siblings  []sibling
	cellIndex int
	// offers lists the recent loans to siblings, oldest first.
	offers []offer
	// rate is the fill rate: ownRate with the loans.
	rate, ownRate float64
	// lastDelivery, deliveredRate and attendeeCount are the arguments of the last SetDelivery.
	lastDelivery  clock.Instant
	deliveredRate float64
	attendeeCount int
	history       windowHistory
	// regionCapRate is the fill rate that the delivery of all cells permits.
	regionCapRate float64
	// demand is that of the last summary, and creditRate what the siblings could lend in addition.
	demand     Demand
	creditRate float64
	// surplus is the part of spending that AdmitSurplus has admitted. The cell does not borrow for a flood.
	spending, surplus             rateMeter
	shortageEnd, audioShortageEnd clock.Instant
	outageEnd                     clock.Instant
	isSummaryDue                  bool
	// spendableBytes bounds tokens until the next SetDelivery.
	spendableBytes float64
	meanRate       float64
	// reservedAudioBytes is what SpendAudioReserve may still admit.
	reservedAudioBytes float64
	tokens, depth      float64
	lastRefill         clock.Instant
	videoBlockedUntil  clock.Instant
	lastAudioRefusal   clock.Instant
}

// NewBudget returns the budget of the cell at cellIndex among the cellCount cells of a region whose
// egress is at most capShare of delivery.
func NewBudget(now clock.Instant, capShare float64, cellIndex, cellCount int) *Budget {
	budget := &Budget{capShare: capShare, cellFloor: floorBytesPerSecond / float64(cellCount), siblings: make([]sibling, cellCount), cellIndex: cellIndex, lastRefill: now, lastDelivery: now}
	if cellCount > 1 && cellIndex < maxBorrowerCount {
		// A loan of the cell's previous process may still be in use. It is recorded at the unused index.
		budget.offers = []offer{{rate: maxLentShare * math.MaxInt64, ownRate: math.MaxInt64, borrower: cellIndex, expiry: now.Add(loanHold)}}
	}
	budget.SetDelivery(now, 0, 0)
	budget.tokens, budget.depth = budget.getMaxDepth()/2, budget.getMaxDepth()
	return budget
}

// SetDelivery sets the fill rate from the bytes per second delivered to attendeeCount attendees. The owner
// calls it once in every SlotDuration.
func (budget *Budget) SetDelivery(now clock.Instant, deliveredRate float64, attendeeCount int) {
	budget.detectOutage(now)
	budget.refillTokens(now)
	budget.lastDelivery, budget.deliveredRate, budget.attendeeCount = now, deliveredRate, attendeeCount
	budget.ownRate = budget.getOwnAllowance(now, deliveredRate, attendeeCount)
	budget.spending.closeSlot()
	budget.surplus.closeSlot()
	budget.applyLoans(now)
	budget.creditRate, budget.meanRate = budget.getCreditRate(now), budget.meanRate+meanRateGain*(budget.rate-budget.meanRate)
}

// applyWindowLimit gives the cell its part of what the region may still spend in the open windows.
func (budget *Budget) applyWindowLimit(now clock.Instant) {
	deliveredRate, attendeeCount, silentFloor := budget.deliveredRate, budget.attendeeCount, 0.0
	for _, other := range budget.siblings {
		if now < other.expiry {
			deliveredRate, attendeeCount = deliveredRate+other.getRemainingDelivery(now, budget.deliveredRate), attendeeCount+other.attendeeCount
		} else if other.expiry != 0 {
			silentFloor += budget.cellFloor
		}
	}
	floorRate := getFloorRate(float64(attendeeCount))
	budget.regionCapRate = capUsage * budget.capShare * deliveredRate
	budget.history.setRates(now, deliveredRate, budget.rate, max(floorUsage*floorRate, budget.regionCapRate), silentFloor)
	budget.spendableBytes = budget.history.getSpendableBytes(budget.capShare, floorRate, budget.HasOutage(now))
}

func (budget *Budget) getFloor(attendeeCount int) float64 {
	return floorUsage * (budget.cellFloor + floorBytesPerAttendee*float64(attendeeCount))
}

func (budget *Budget) getSurplus(deliveredRate float64, attendeeCount int) float64 {
	return capUsage*budget.capShare*deliveredRate - budget.getFloor(attendeeCount)
}

// GetAllowance returns the fill rate that deliveredRate would give, with the loans that a shortage would get.
func (budget *Budget) GetAllowance(now clock.Instant, deliveredRate float64, attendeeCount int) float64 {
	return budget.addLoans(now, budget.getOwnAllowance(now, deliveredRate, attendeeCount)) + budget.creditRate
}

// getOwnAllowance returns the fill rate without loans. A cell may use its part of
// the floor. What it takes above its own cap is deducted from the cells above their floor, in proportion, so
// the region stays under the greater of the floor and the cap. An isolated cell without attendees takes only
// guaranteedFloorShare of its part, which is what the other cells' windows kept for it before it fell silent.
func (budget *Budget) getOwnAllowance(now clock.Instant, deliveredRate float64, attendeeCount int) float64 {
	if deliveredRate == 0 && attendeeCount == 0 && budget.isIsolated(now) {
		return guaranteedFloorShare * budget.cellFloor
	}
	ownSurplus := budget.getSurplus(deliveredRate, attendeeCount)
	if ownSurplus <= 0 {
		return budget.getFloor(attendeeCount)
	}
	totalSurplus, totalDeficit := ownSurplus, 0.0
	for index, sibling := range budget.siblings {
		switch surplus := budget.getSurplus(sibling.deliveredRate, sibling.attendeeCount); {
		case index == budget.cellIndex:
		case now >= sibling.expiry:
			totalDeficit += budget.getFloor(0)
		case surplus < 0:
			totalDeficit -= surplus
		default:
			totalSurplus += surplus
		}
	}
	return budget.getFloor(attendeeCount) + ownSurplus*max(0, 1-totalDeficit/totalSurplus)
}

// GetRate returns the fill rate in bytes per second.
func (budget *Budget) GetRate() float64 { return budget.rate }

// GetSpendingRate returns the mean egress of about the last second, in bytes per second.
func (budget *Budget) GetSpendingRate() float64 { return budget.spending.rate }

// CanSpend reports whether byteCount can be sent at priority. It takes no tokens.
func (budget *Budget) CanSpend(now clock.Instant, priority Priority, byteCount int) bool {
	budget.refillTokens(now)
	hasTokens := budget.tokens-float64(byteCount) >= reserves[priority]*budget.depth
	hasTokens = hasTokens && budget.limit.canSpend(priority, byteCount)
	if priority > AudioPriority {
		return hasTokens && now >= budget.videoBlockedUntil
	}
	if !hasTokens && (priority == ControlPriority || priority == ReservedAudioPriority || priority == AudioPriority) {
		budget.isSummaryDue = budget.isSummaryDue || now >= budget.audioShortageEnd
		budget.lastAudioRefusal, budget.audioShortageEnd = now, now.Add(shortageDuration)
		budget.BlockVideo(now)
	}
	return hasTokens
}

// AdmitSurplus reports whether byteCount can be sent to a host that has no session. It has ExcessPriority,
// and in a flood also leaves the tokens for a failover. In an outage it admits only floodShare of the rate.
func (budget *Budget) AdmitSurplus(now clock.Instant, byteCount int) bool {
	failoverBytes := 0.0
	if budget.getFloodRate() > 0 {
		if budget.HasOutage(now) {
			return false
		}
		failoverBytes = min(standbyShare*budget.regionCapRate*failoverDuration.Seconds(), maxFailoverReserve*budget.depth)
	}
	if !budget.CanSpend(now, ExcessPriority, byteCount+int(failoverBytes)) {
		return false
	}
	budget.surplus.slotBytes += float64(byteCount)
	return true
}

// getFloodRate returns the rate that AdmitSurplus admits beyond what attendees' joins need.
func (budget *Budget) getFloodRate() float64 {
	return max(budget.surplus.rate-floodShare*budget.rate, 0)
}

// SpendAudioReserve reports whether byteCount of audio for an attendee without peers may have
// ReservedAudioPriority. Seeds would otherwise starve it whenever they need the whole rate, as after a failover. The share is bounded,
// so that many such attendees cannot starve the seeds.
func (budget *Budget) SpendAudioReserve(now clock.Instant, byteCount int) bool {
	if budget.refillTokens(now); budget.reservedAudioBytes < float64(byteCount) {
		return false
	}
	budget.reservedAudioBytes -= float64(byteCount)
	return true
}

// BlockVideo stops the video below AudioPriority for videoBlockDuration.
func (budget *Budget) BlockVideo(now clock.Instant) {
	budget.videoBlockedUntil = now.Add(videoBlockDuration)
}

// GetLastAudioRefusal returns when audio or control was last refused, or 0.
func (budget *Budget) GetLastAudioRefusal() clock.Instant { return budget.lastAudioRefusal }

// SpendBytes takes byteCount tokens, or takes none and returns false if the bucket holds fewer.
func (budget *Budget) SpendBytes(now clock.Instant, byteCount int) bool {
	if !budget.CanSpend(now, ControlPriority, byteCount) {
		return false
	}
	budget.Charge(now, byteCount)
	return true
}

// Charge takes byteCount tokens for bytes that have been sent already. The bucket may go into debt.
func (budget *Budget) Charge(now clock.Instant, byteCount int) {
	budget.refillTokens(now)
	budget.tokens, budget.spendableBytes = budget.tokens-float64(byteCount), budget.spendableBytes-float64(byteCount)
	budget.limit.addTokens(-float64(byteCount))
	budget.history.addEgress(float64(byteCount))
	if budget.spending.slotBytes += float64(byteCount); budget.tokens < shortageShare*budget.depth {
		budget.isSummaryDue, budget.shortageEnd = budget.isSummaryDue || now >= budget.shortageEnd, now.Add(shortageDuration)
	}
}

// GetWait returns how long the bucket needs to refill to the reserve of priority.
func (budget *Budget) GetWait(priority Priority) time.Duration {
	return time.Duration(max(0, reserves[priority]*budget.depth-budget.tokens) / budget.rate * float64(time.Second))
}

func (budget *Budget) getMaxDepth() float64 { return budget.rate * depthDuration.Seconds() }

func (budget *Budget) refillTokens(now clock.Instant) {
	if now == budget.lastRefill {
		return
	}
	// A longer gap means that the process was frozen, and the rate is out of date.
	if elapsed := now.Sub(budget.lastRefill); elapsed < time.Second {
		addedBytes := budget.rate * elapsed.Seconds()
		budget.tokens, budget.depth = budget.tokens+addedBytes, budget.depth+depthGrowth*addedBytes
		budget.limit.addTokens(budget.limit.rate * elapsed.Seconds())
		budget.reservedAudioBytes = min(budget.reservedAudioBytes+reservedAudioShare*addedBytes, budget.depth)
	} else {
		budget.ownRate, budget.meanRate = budget.getFloor(0), 0
		budget.rate = budget.addLoans(now, budget.ownRate)
	}
	budget.lastRefill = now
	budget.trimTokens()
}

func (budget *Budget) trimTokens() {
	budget.depth = min(budget.depth, budget.getMaxDepth())
	budget.tokens = min(budget.tokens, max(budget.rate, budget.meanRate)*burstDuration.Seconds(), budget.spendableBytes)
}
