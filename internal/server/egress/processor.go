package egress

import (
	"math"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// From minBusyShare of its processor on, a cell limits its egress to the rate at which it would use targetBusyShare.
	minBusyShare, targetBusyShare = 0.5, 0.85
	// busyGain is the weight of one slot in the means. A pause counts as one slot, however long it is.
	busyGain = 0.2
	// minProcessorRate needs so little processor time that sending less relieves nothing.
	minProcessorRate = floorBytesPerSecond
	// minVideoRate is the video that a whole processor sends at least. The mean rate of a cell that is busy with joins is far lower.
	minVideoRate = 25e6
	// Admissions of joinBytesPerProcessor in flight occupy a whole processor. Those of minJoinBytes go on however busy it is.
	joinBytesPerProcessor, minJoinBytes = 1.5e6, 60e3
	// processorBurst is the depth of the bucket, and bounds how long a burst of video delays the next audio.
	processorBurst = 200 * time.Millisecond
)

// processorLimit is a token bucket for what a cell's processor can send. A saturated cell is late for its seeds too, and so loses
// the delivery of all members. All egress is debited, but only the video from RepairPriority on is refused.
type processorLimit struct {
	// rate is 0 while there is no limit.
	rate, tokens float64
	refillTime   clock.Instant
	// busyTime was the total at sampleTime, and sentBytes have been sent since.
	busyTime   time.Duration
	sampleTime clock.Instant
	sentBytes  float64
	// busyShare and sentRate are the means of the recent slots.
	busyShare, sentRate float64
}

func (limit *processorLimit) getDepth() float64 { return limit.rate * processorBurst.Seconds() }

func (limit *processorLimit) debitBytes(byteCount float64) {
	limit.tokens, limit.sentBytes = max(limit.tokens-byteCount, 0), limit.sentBytes+byteCount
}

func (limit *processorLimit) canSpend(now clock.Instant, priority Priority, byteCount int) bool {
	if limit.rate == 0 || priority < RepairPriority {
		return true
	}
	limit.tokens, limit.refillTime = min(limit.tokens+limit.rate*now.Sub(limit.refillTime).Seconds(), limit.getDepth()), now
	return limit.tokens-float64(byteCount) >= reserveShares[priority]*limit.getDepth()
}

// NoteBusyTime takes node.Environment.GetBusyTime of the cell, once in every SlotDuration.
func (budget *Budget) NoteBusyTime(now clock.Instant, busyTime time.Duration) {
	limit := &budget.processor
	elapsed := now.Sub(limit.sampleTime)
	if elapsed < SlotDuration/2 {
		return
	}
	if limit.sampleTime != 0 {
		limit.busyShare += busyGain * (min(float64(busyTime-limit.busyTime)/float64(elapsed), 1) - limit.busyShare)
		limit.sentRate += busyGain * (limit.sentBytes/elapsed.Seconds() - limit.sentRate)
	}
	limit.busyTime, limit.sampleTime, limit.sentBytes, limit.rate = busyTime, now, 0, 0
	if limit.busyShare >= minBusyShare {
		addedRate := (targetBusyShare - limit.busyShare) * max(limit.sentRate/limit.busyShare, minVideoRate)
		limit.rate = max(limit.sentRate+addedRate, minProcessorRate)
	}
}

// GetBusyShare returns the share of its processor that the cell has recently used.
func (budget *Budget) GetBusyShare() float64 { return budget.processor.busyShare }

// GetIdleShare returns the share of its processor that the cell may still use. It is infinite without NoteBusyTime.
func (budget *Budget) GetIdleShare() float64 {
	if budget.processor.sampleTime == 0 {
		return math.Inf(1)
	}
	return max(targetBusyShare-budget.processor.busyShare, 0)
}

// GetProcessorJoinBytes returns the cost of the admissions and measurements that the cell's processor has time for.
func (budget *Budget) GetProcessorJoinBytes() float64 {
	return max(budget.GetIdleShare()*joinBytesPerProcessor, minJoinBytes)
}

// GetProcessorLimit returns the egress that the cell's processor sustains in bytes per second, or 0 if that is far away.
func (budget *Budget) GetProcessorLimit() float64 { return budget.processor.rate }
