package pathrate

import "time"

// minBurstLossCount packets are more than a radio link loses together.
const minBurstLossCount = 6

// burst is the packets that have waited for each other since the queue was last empty.
type burst struct {
	busySum
	lostCount int
	// overflowRate is the rate of the last burst that has overflowed the queue, or 0.
	overflowRate int
}

// addPacket takes a packet that has met delay in the queue, gap after its predecessor. The losses at the end of a burst
// show only with the packet after it.
func (current *burst) addPacket(wireBytes, lostCount int, gap, delay time.Duration) {
	current.lostCount += lostCount
	if delay >= max(gap, minQueueDelay) {
		current.busySum.addPacket(wireBytes, gap)
		return
	}
	if current.lostCount >= minBurstLossCount && current.duration >= minBusyTime/2 {
		current.overflowRate = current.getRate()
	}
	current.busySum, current.lostCount = busySum{}, 0
}

// TakeOverflowRate returns, once, the rate at which the last burst that overflowed the queue has left it, or 0. A key frame does that
// to a shallow queue long before it is a Surge, and on a path that carries the media's mean rate.
func (queue *Queue) TakeOverflowRate() (rate int) {
	rate, queue.burst.overflowRate = queue.burst.overflowRate, 0
	return rate
}
