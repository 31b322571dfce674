package rtpinput

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// maxDriftDivisor is the inverse of the largest rate at which a publisher's clock is slower than the local one.
const maxDriftDivisor = 1000

// DriftAllowance tells by how much a slow clock can have raised a publisher's least delay. Drift is gradual, so none explains
// a delay that exceeds the least one by stepThreshold or more, however long that lasts.
type DriftAllowance struct {
	// lastTime is the previous arrival, and timelyTime the last one that drift could explain. Both are 0 before the first.
	lastTime, timelyTime clock.Instant
}

// AddArrival returns the most by which the least delay rises at an arrival whose delay exceeds it by excess.
func (allowance *DriftAllowance) AddArrival(now clock.Instant, excess time.Duration) (rise time.Duration) {
	if allowance.lastTime == 0 {
		allowance.lastTime, allowance.timelyTime = now, now
	}
	now = max(now, allowance.lastTime)
	if excess < stepThreshold+now.Sub(allowance.lastTime)/maxDriftDivisor {
		rise, allowance.timelyTime = now.Sub(allowance.timelyTime)/maxDriftDivisor, now
	}
	allowance.lastTime = now
	return rise
}

// offsetFloor has the least offset of a capture clock, which gives the earliest capture times. The clock follows frames that stay
// late, so that they still play. That is a guess: a backlog that never drains has the same packets as a stopped media clock.
type offsetFloor struct {
	// excess is the clock's offset minus the least one. fall is the total by which the least one has fallen.
	excess, fall time.Duration
	drift        DriftAllowance
	// lastTime, lastOffset and lastTickCount are those of the previous frame. lastTime is 0 before the first.
	lastTime      clock.Instant
	lastOffset    time.Duration
	lastTickCount int64
}

// addOffset must follow each call of capture.getCaptureTime. A fall of over maxFall is a jump of the timestamps.
func (floor *offsetFloor) addOffset(now clock.Instant, capture *captureClock, maxFall time.Duration) {
	if hasRestarted := floor.lastTime == 0 || capture.tickCount < floor.lastTickCount; !hasRestarted {
		excess := floor.excess + capture.offset - floor.lastOffset
		if excess < 0 && -excess <= maxFall {
			floor.fall -= excess
		}
		floor.excess = max(excess-floor.drift.AddArrival(now, excess), 0)
	}
	floor.lastTime, floor.lastOffset, floor.lastTickCount = now, capture.offset, capture.tickCount
}

// applyEarliestTime takes a frame whose SourceTime is that of capture, and lowers that by at least uncertainStep to the earliest
// possible capture time. dating can be nil. The speaker page is on this machine, where no queue stands or precedes the session.
func (receiver *Receiver) applyEarliestTime(now clock.Instant, frame *media.Frame, capture *captureClock, dating *Dating, uncertainStep time.Duration) {
	pacer, floor := &receiver.pacer, &capture.floor
	switch {
	case dating != nil:
		receiver.setInitialQueue(now, dating.GetInitialQueue())
		frame.SourceTime, frame.LatestSourceTime = dating.GetSourceSpan()
	case receiver.isPage:
		frame.SourceTime = frame.SourceTime.Add(-uncertainStep)
	default:
		queue, maxFall := pacer.initialQueue, maxLeadStep
		if queue.isDraining(now) {
			maxFall = maxInitialQueue
		}
		floor.addOffset(now, capture, maxFall)
		receiver.warnings.noteLateness(now, floor.excess)
		frame.SourceTime = frame.SourceTime.Add(-max(uncertainStep, floor.excess))
		if pacer.isFile {
			return // Its lead is no queue of earlier captures.
		}
		queue.AddArrival(now, max(queue.fall, floor.fall), now.Sub(frame.SourceTime), minRTPQueueWindow)
		if receiver.setInitialQueue(now, queue); !queue.hasEnded && pacer.mayQueueBeOffAir(now, frame.SourceTime) {
			frame.SourceTime = frame.SourceTime.Add(floor.fall - queue.fall) // Another track's part of the queue can be read first.
		}
	}
}
