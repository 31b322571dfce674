package congestion

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// The first train is short enough for the slowest uplink. Each next one is at most trainGrowth times
	// as long, until one lasts sufficientSpan, against which jitter is small.
	firstTrainLength = 5
	maxTrainLength   = 64
	trainGrowth      = 4
	targetSpan       = 45 * time.Millisecond
	sufficientSpan   = 30 * time.Millisecond
	// trainPacketBytes is a train packet's length on the wire.
	trainPacketBytes = wire.TrainPaddingBytes + 59
	// maxCapacity is the highest rate that the longest train resolves.
	maxCapacity = 50_000_000 / 8
	// minRise is the factor by which a train must exceed the earlier ones to show that a congestion window had slowed them.
	minRise       = 1.1
	resultTimeout = 500 * time.Millisecond
	maxQueryCount = 4
)

// Prober measures an uplink with packet trains to a cell. The zero value is idle.
type Prober struct {
	// IsWindowLimited is true if the trains pass TCP or SCTP, whose congestion window slows them until they have enlarged it.
	IsWindowLimited bool
	// IsBrief ends a measurement with its second train, because TCP's acknowledgments of the trains are egress. The result may be low.
	IsBrief bool
	// bestCapacity is the highest result of this measurement.
	bestCapacity int
	// hasLoss is true if one of its trains has lost a policer's share of packets.
	hasLoss bool

	trainID    uint8
	length     uint8
	queryCount int
	// deadline is when to send next, and 0 while idle.
	deadline clock.Instant
}

// IsRunning reports whether a measurement is in progress.
func (prober *Prober) IsRunning() bool { return prober.deadline != 0 }

// Start begins a measurement.
func (prober *Prober) Start(now clock.Instant) {
	prober.bestCapacity, prober.hasLoss = 0, false
	prober.startTrain(now, firstTrainLength)
}

func (prober *Prober) startTrain(now clock.Instant, length int) {
	prober.trainID, prober.length, prober.queryCount, prober.deadline = prober.trainID+1, uint8(length), 0, now
}

// SendPackets passes the packets that are due to send: a train, or a query for a lost result.
func (prober *Prober) SendPackets(now clock.Instant, send func(wire.TrainPacket)) {
	if !prober.IsRunning() || now < prober.deadline {
		return
	}
	if prober.queryCount > maxQueryCount {
		prober.startTrain(now.Add(maxQueryCount*resultTimeout), firstTrainLength)
		return
	}
	if prober.queryCount > 0 {
		send(wire.TrainPacket{TrainID: prober.trainID, Index: prober.length, Count: prober.length})
	}
	for index := uint8(0); prober.queryCount == 0 && index < prober.length; index++ {
		send(wire.TrainPacket{TrainID: prober.trainID, Index: index, Count: prober.length})
	}
	prober.queryCount, prober.deadline = prober.queryCount+1, now.Add(resultTimeout)
}

// HandleResult returns the uplink's capacity, or 0 if another train is needed. With IsWindowLimited, a higher one may follow.
func (prober *Prober) HandleResult(now clock.Instant, result wire.TrainResult) (capacity int) {
	if !prober.IsRunning() || result.TrainID != prober.trainID || prober.queryCount == 0 {
		return 0
	}
	lostCount := int(prober.length) - int(result.ReceivedCount)
	prober.hasLoss = prober.hasLoss || lostCount >= minPolicedLossCount && 100*lostCount >= minPolicedLossPercent*int(prober.length)
	if result.ReceivedCount < 2 {
		prober.startTrain(now.Add(resultTimeout), firstTrainLength)
		return 0
	}
	spacing := max(result.Span/time.Duration(result.ReceivedCount-1), time.Microsecond)
	length := min(int(targetSpan/spacing)+1, trainGrowth*int(prober.length), maxTrainLength)
	if prober.IsBrief && prober.length == firstTrainLength {
		length = min(int(targetSpan/spacing)+1, maxTrainLength)
	} else if prober.IsBrief {
		length = 0
	}
	if result.Span < sufficientSpan && length > int(prober.length) {
		prober.startTrain(now, length)
		return 0
	}
	capacity = min(int(trainPacketBytes*time.Second/spacing), maxCapacity)
	isRising := float64(capacity) > minRise*float64(prober.bestCapacity)
	prober.deadline, prober.bestCapacity = 0, max(prober.bestCapacity, capacity)
	if prober.IsWindowLimited && !prober.IsBrief && isRising && capacity < maxCapacity {
		prober.startTrain(now, min(max(int(2*targetSpan/spacing), firstTrainLength), maxTrainLength))
	}
	return prober.bestCapacity
}

// HasLoss reports whether the last measurement has lost packets as behind a policer. Those that pass it show the link's rate, and not the policer's.
func (prober *Prober) HasLoss() bool { return prober.hasLoss }

// ApplyCapacity passes a result of HandleResult to controller. With IsWindowLimited it is only a lower bound: a loss or an idle
// period has shrunk the window since the first measurement, and the link is no slower.
func (prober *Prober) ApplyCapacity(now clock.Instant, controller *Controller, capacity int) {
	if prober.IsWindowLimited {
		capacity = max(capacity, controller.GetMeasuredRate())
	}
	controller.SetCapacity(now, capacity)
}
