package native

import (
	"sync/atomic"
	"time"
)

// TCP's own egress is read from the kernel once the connection has transferred sampledBytes, or maxSampleDelay after it has
// transferred anything. A transfer counts with its headers, so at most about sampledBytes of acknowledgments are reported late.
const (
	sampledBytes        = 1 << 10
	transferHeaderBytes = 52
	maxSampleDelay      = time.Second
)

// overheadSampler decides when a connection's overhead is worth a system call. noteTransfer is safe for concurrent use.
type overheadSampler struct {
	unsampledBytes atomic.Int64
	// dueTime is 0 until takeDueSample has seen unsampled bytes.
	dueTime time.Duration
}

func (sampler *overheadSampler) noteTransfer(byteCount int) {
	sampler.unsampledBytes.Add(int64(byteCount + transferHeaderBytes))
}

// takeDueSample reports whether the caller must read the kernel's counters now. getTime returns a positive monotonic time.
func (sampler *overheadSampler) takeDueSample(getTime func() time.Duration) bool {
	switch byteCount := sampler.unsampledBytes.Load(); {
	case byteCount == 0:
		return false
	case byteCount >= sampledBytes:
	case sampler.dueTime == 0:
		sampler.dueTime = getTime() + maxSampleDelay
		return false
	case getTime() < sampler.dueTime:
		return false
	}
	sampler.unsampledBytes.Store(0)
	sampler.dueTime = 0
	return true
}

// getQuietTime returns the time until takeDueSample can be true without a further transfer. It is at most maxSampleDelay, because a
// caller does not see the transfers that carry no valid packet.
func (sampler *overheadSampler) getQuietTime(getTime func() time.Duration) time.Duration {
	switch byteCount := sampler.unsampledBytes.Load(); {
	case byteCount == 0:
		return maxSampleDelay
	case byteCount >= sampledBytes || sampler.dueTime == 0:
		return 0
	default:
		return max(sampler.dueTime-getTime(), 0)
	}
}

// noteState schedules the next sample of a connection that may send more without a further transfer.
func (sampler *overheadSampler) noteState(state deliveryState) {
	switch state {
	case awaitingAcknowledgment:
		sampler.noteTransfer(0)
	case deliveryDelayed:
		sampler.noteTransfer(sampledBytes)
	default:
	}
}

// deliveryState is the state of the data that was written to a TCP socket.
type deliveryState uint8

const (
	deliveryComplete deliveryState = iota
	awaitingAcknowledgment
	// deliveryDelayed data is unsent or being retransmitted.
	deliveryDelayed
)

var processStartTime = time.Now()

// getUptime makes no system call, unlike ReadClock.
func getUptime() time.Duration { return time.Since(processStartTime) }
