package pathrate

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// A delay under minQueueDelay may be jitter.
	minQueueDelay = 15 * time.Millisecond
	// A surge needs a queue that has lasted minBusyTime and minSurgePacketCount packets. It has grown by surgeGrowth, or
	// has overflowed: it lost overflowLossPercent of its packets in minOverflowGapCount gaps.
	minBusyTime         = 50 * time.Millisecond
	minSurgePacketCount = 3
	surgeGrowth         = 35 * time.Millisecond
	overflowLossPercent = 15
	minOverflowGapCount = 3
	// maxRunDuration exceeds the 200 ms in which TCP with BBR slows down to measure its round trip.
	maxRunDuration = 300 * time.Millisecond
)

// Surge is a queue that grows or overflows. A key frame causes one too, but leaves it faster than the media's mean rate.
type Surge struct {
	// Rate is that of the packets that have left the queue.
	Rate int
	// IsSustained is true once the surge has outlasted the pauses of a transport.
	IsSustained bool
}

// queueRun is a sequence of packets that have all waited longer than firstDelay, that of their predecessor, or behind an overflow.
type queueRun struct {
	busySum
	firstDelay, peakDelay, maxStep     time.Duration
	receivedCount, lostCount, gapCount int
}

// Queue measures the first-in, first-out queue that the packets of several flows share. The zero value is empty.
type Queue struct {
	lastArrival clock.Instant
	delay       time.Duration
	run         queueRun
	busy        busySum
	isBusy      bool
	burst       burst
}

// AddPacket records a packet of wireBytes that met flowDelay above its flow's base delay, and followed lostCount lost ones.
func (queue *Queue) AddPacket(now clock.Instant, flowDelay time.Duration, wireBytes, lostCount int) (surge Surge, isSurge bool) {
	// A packet enters the shared queue no earlier than its predecessor did. Any further delay is that of its own flow.
	gap := now.Sub(queue.lastArrival)
	queue.lastArrival, queue.delay = now, min(flowDelay, queue.delay+gap)
	queue.burst.addPacket(wireBytes, lostCount, gap, queue.delay)
	run := &queue.run
	// Packets that arrive together were held by a transport, and count only with the gap before the first.
	if queue.isBusy = queue.delay >= max(gap, minQueueDelay) && (queue.isBusy || gap >= time.Millisecond); queue.isBusy {
		queue.busy.addPacket(wireBytes, gap)
	}
	if queue.delay < minQueueDelay || queue.delay < run.firstDelay && run.lostCount == 0 || run.duration >= maxRunDuration {
		*run = queueRun{firstDelay: flowDelay, peakDelay: flowDelay}
		return Surge{}, false
	}
	run.addPacket(wireBytes, min(gap, queue.delay))
	run.receivedCount, run.lostCount, run.gapCount = run.receivedCount+1, run.lostCount+lostCount, run.gapCount+min(lostCount, 1)
	hasOverflowed := run.gapCount >= minOverflowGapCount && 100*run.lostCount >= overflowLossPercent*(run.lostCount+run.receivedCount)
	// One step alone is a longer route, or a stall of a radio link.
	run.maxStep, run.peakDelay = max(run.maxStep, flowDelay-run.peakDelay), max(run.peakDelay, queue.delay)
	hasGrown := queue.delay-run.firstDelay-run.maxStep >= surgeGrowth
	if run.duration < minBusyTime || run.receivedCount < minSurgePacketCount || !hasGrown && !hasOverflowed {
		return Surge{}, false
	}
	return Surge{Rate: run.getRate(), IsSustained: run.duration >= maxRunDuration && 3*queue.delay >= 2*run.peakDelay}, true
}

// GetDelay returns the time that the last packet has waited in the queue.
func (queue *Queue) GetDelay() time.Duration { return queue.delay }

// TakeRate returns the rate of the packets that have waited for each other since its last result, or 0 if they are too few.
func (queue *Queue) TakeRate() (rate int) {
	if queue.busy.duration >= minBusyTime {
		rate, queue.busy = queue.busy.getRate(), busySum{}
	}
	return rate
}
