// Package pathrate estimates the rate of a network path from the queueing delay of its packets.
//
// A Queue measures the bottleneck, and classifies its growth as a Surge. A Ramp tests a higher rate with padding, and stops
// when the queue rises. The owner acts on both. Rates are in bytes per second.
package pathrate

import "time"

// busySum adds up packets that were already queued when their predecessor arrived. Their rate is the bottleneck's.
type busySum struct {
	byteCount int
	duration  time.Duration
}

func (sum *busySum) addPacket(wireBytes int, gap time.Duration) {
	sum.byteCount, sum.duration = sum.byteCount+wireBytes, sum.duration+gap
}

func (sum *busySum) getRate() int {
	return max(int(time.Duration(sum.byteCount)*time.Second/max(sum.duration, 1)), 1)
}
