package pathrate

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// PaddingPacketBytes is the approximate wire length of a packet of padding.
	PaddingPacketBytes = 1100
	// RampInterval separates the ramps on a path that stays narrow.
	RampInterval = time.Second
	// The first train would add firstTrainDelay to the queue at the known capacity. A train fails if it adds maxTrainDelay.
	firstTrainDelay = 50 * time.Millisecond
	maxTrainDelay   = 30 * time.Millisecond
	// A train that passes for lastTrainDuration shows a capacity within an eighth of its rate.
	lastTrainDuration = 300 * time.Millisecond
	// A train fails if its loss exceeds the path's by maxExcessLossPercent.
	maxExcessLossPercent = 10
	// A late train may fail because of jitter, a key frame or a transport's small congestion window. The ramp then steps
	// back, up to maxRetryCount times.
	maxRetryCount = 3
	// SendInterval is the interval at which the owner calls TakeDuePackets.
	SendInterval = 20 * time.Millisecond
	// arrivalTimeout is how long after a round trip a packet counts as lost.
	arrivalTimeout = 150 * time.Millisecond
)

// AddHeadroom returns the target of a Ramp for media of the mean rate mediaRate.
func AddHeadroom(mediaRate int) int { return mediaRate * 6 / 5 }

// Verdict is the outcome of a Ramp.
type Verdict uint8

// The verdicts.
const (
	NoVerdict Verdict = iota
	// Fits means that the path has carried the target rate, or clearly more than its known capacity until the sender refused.
	Fits
	// TooNarrow means that the padding has met a queue or loss.
	TooNarrow
	// Refused means that the sender has not sent enough padding to tell.
	Refused
)

// RampConfig describes the path before a Ramp.
type RampConfig struct {
	// TargetRate is tested with padding on top of MediaRate. Capacity is the last estimate. Both are below TargetRate.
	TargetRate, MediaRate, Capacity int
	// LossPercent and BaseDelay are the loss and the queueing delay without padding.
	LossPercent          int
	BaseDelay, RoundTrip time.Duration
	// RequiresLastTrain gives the verdict Refused to every ramp that the sender ends early.
	RequiresLastTrain bool
}

// train is padding of packetCount packets at the ramp's rate.
type train struct {
	packetCount, sentCount, receivedCount, refusedCount int
	start, lastSend                                     clock.Instant
	// endDelay is the least delay in the last quarter of the train, or the last delay before that.
	endDelay time.Duration
	// delayedCount is the number of consecutive packets that met twice maxTrainDelay.
	delayedCount int
}

// Ramp tests whether a path carries a rate, with trains of padding that double in length. A train follows only one that
// left no queue, so it adds at most twice maxTrainDelay. The zero value is idle.
type Ramp struct {
	config  RampConfig
	train   train
	trainID uint8
	// passedCount is the number of trains that have passed, less those that have failed.
	passedCount int
	retryCount  int
}

// Start begins a test.
func (ramp *Ramp) Start(now clock.Instant, config RampConfig) {
	*ramp = Ramp{config: config, trainID: ramp.trainID}
	duration := firstTrainDelay * time.Duration(config.Capacity) / time.Duration(max(config.TargetRate-config.Capacity, 1))
	ramp.startTrain(now, ramp.countPackets(duration))
}

// Stop ends a test without a verdict.
func (ramp *Ramp) Stop() { ramp.train = train{} }

// IsRunning reports whether a test is in progress.
func (ramp *Ramp) IsRunning() bool { return ramp.train.packetCount > 0 }

func (ramp *Ramp) countPackets(duration time.Duration) int {
	return int(time.Duration(ramp.config.TargetRate-ramp.config.MediaRate)*duration/time.Second)/PaddingPacketBytes + 1
}

func (ramp *Ramp) startTrain(now clock.Instant, packetCount int) {
	ramp.trainID++
	if lastCount := ramp.countPackets(lastTrainDuration); 3*packetCount > 2*lastCount {
		packetCount = lastCount
	}
	ramp.train = train{packetCount: packetCount, start: now}
}

// TakeDuePackets returns the number of packets to send now, and their train.
func (ramp *Ramp) TakeDuePackets(now clock.Instant) (trainID uint8, packetCount int) {
	current := &ramp.train
	dueCount := min(ramp.countPackets(now.Sub(current.start)+SendInterval), current.packetCount)
	if packetCount = min(dueCount-current.sentCount, ramp.countPackets(2*SendInterval)); packetCount > 0 {
		current.sentCount, current.lastSend = current.sentCount+packetCount, now
	}
	return ramp.trainID, packetCount
}

// AddArrival records a packet of the train trainID that has met flowDelay, of which queueDelay in the path's queue.
// One that has waited in its sender's uplink or transport has not tested the rate, and counts as refused.
func (ramp *Ramp) AddArrival(trainID uint8, flowDelay, queueDelay time.Duration) {
	if flowDelay-max(queueDelay, ramp.config.BaseDelay) >= maxTrainDelay && queueDelay-ramp.config.BaseDelay < maxTrainDelay {
		ramp.AddRefusal(trainID, 1)
		return
	}
	if trainID != ramp.trainID {
		return
	}
	current, delay := &ramp.train, queueDelay-ramp.config.BaseDelay
	if current.receivedCount <= current.packetCount*3/4 || delay < current.endDelay {
		current.endDelay = delay
	}
	current.receivedCount++
	if current.delayedCount++; delay < 2*maxTrainDelay {
		current.delayedCount = 0
	}
}

// AddRefusal records that the sender has not sent packetCount packets of the train trainID.
func (ramp *Ramp) AddRefusal(trainID uint8, packetCount int) {
	if trainID == ramp.trainID {
		ramp.train.refusedCount += packetCount
	}
}

// TakeVerdict ends a train that is complete, and returns the outcome of the test once.
func (ramp *Ramp) TakeVerdict(now clock.Instant) Verdict {
	ended := ramp.train
	lostCount, isAborted := ended.sentCount-ended.receivedCount-ended.refusedCount, ended.delayedCount >= minSurgePacketCount
	isRefused := 4*ended.refusedCount > ended.packetCount
	isPending := ended.sentCount < ended.packetCount && !isRefused || lostCount > 0 && now.Sub(ended.lastSend) < ramp.config.RoundTrip+arrivalTimeout
	if !ramp.IsRunning() || isPending && !isAborted {
		return NoVerdict
	}
	ramp.Stop()
	hasFailed := isAborted || ended.endDelay >= maxTrainDelay || 100*lostCount > (ramp.config.LossPercent+maxExcessLossPercent)*ended.sentCount
	switch {
	case hasFailed && (ramp.passedCount < 2 || ramp.retryCount == maxRetryCount):
		return TooNarrow
	case hasFailed:
		ramp.passedCount, ramp.retryCount = ramp.passedCount-1, ramp.retryCount+1
		ramp.startTrain(now, ended.packetCount/2)
	case isRefused && (ramp.passedCount < 2 || ramp.config.RequiresLastTrain):
		return Refused
	case isRefused || ended.packetCount == ramp.countPackets(lastTrainDuration):
		return Fits
	default:
		ramp.passedCount++
		ramp.startTrain(now, 2*ended.packetCount)
	}
	return NoVerdict
}
