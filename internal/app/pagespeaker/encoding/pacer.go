package encoding

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// A screen's picture is sent at peakRatePercent of the rate, in parts of 1/partsPerSecond of the rate.
	peakRatePercent, partsPerSecond = 150, 10
	// A part is published up to partLead before its live time, so that a late tick of the page does not slow the parts.
	partLead = 50 * time.Millisecond
	// The frames that are interleaved with a key frame add at most 1/interleavedDivisor to its size.
	interleavedDivisor = 4
)

// pacer divides and delays a screen's pictures until no burst exceeds that of a camera. The mesh delivers a larger burst
// too late, and a screen needs no lip sync.
type pacer struct {
	bitsPerSecond int
	// queue has the frames that are not published yet.
	queue []media.Frame
	// lastPartTime is the live time of the latest published part, and nextPartTime the earliest one of the next.
	lastPartTime, nextPartTime clock.Instant
	// interleavedBudgetBytes remains for frames between the queued parts of a key frame.
	interleavedBudgetBytes int
	// holdsLastPart is true once such a frame has outdated the key frame. Its last part then waits for the next frame, which hides it.
	holdsLastPart bool
}

func (pacer *pacer) getPartBytes() int { return pacer.bitsPerSecond / 8 / partsPerSecond }

func (pacer *pacer) getDuration(byteCount, ratePercent int) time.Duration {
	return time.Duration(8*byteCount) * time.Second / time.Duration(pacer.bitsPerSecond/100*ratePercent)
}

func (pacer *pacer) hasSendablePart() bool {
	return len(pacer.queue) > 1 || len(pacer.queue) == 1 && !pacer.holdsLastPart
}

// isBusy reports whether a frame that is captured at captureTime would wait behind other parts.
func (pacer *pacer) isBusy(captureTime clock.Instant) bool {
	return pacer.hasSendablePart() || captureTime < pacer.lastPartTime
}

func (pacer *pacer) canInterleave() bool {
	return len(pacer.queue) > 1 && pacer.interleavedBudgetBytes > 0
}

func (pacer *pacer) addFrame(frame media.Frame) {
	if pacer.interleavedBudgetBytes, pacer.holdsLastPart = 0, false; frame.IsKey && len(pacer.queue) == 0 {
		pacer.interleavedBudgetBytes = len(frame.Payload) / interleavedDivisor
	}
	for payload := range slices.Chunk(frame.Payload, pacer.getPartBytes()) {
		frame.Payload, frame.IsPartial = payload, true
		pacer.queue, frame.IsKey = append(pacer.queue, frame), false
	}
	pacer.queue[len(pacer.queue)-1].IsPartial = false
}

// interleaveFrame queues frame right after the key frame's latest part. It drops a frame that does not fit, and all that depend on it.
func (pacer *pacer) interleaveFrame(frame media.Frame) (isQueued bool) {
	if !pacer.canInterleave() || frame.IsKey || len(frame.Payload) > min(pacer.interleavedBudgetBytes, pacer.getPartBytes()) {
		pacer.interleavedBudgetBytes = 0
		return false
	}
	index := 0
	for pacer.queue[index].IsKey || pacer.queue[index].IsInterleaved {
		index++
	}
	pacer.queue, pacer.holdsLastPart = slices.Insert(pacer.queue, index, frame), true
	pacer.interleavedBudgetBytes -= len(frame.Payload)
	return true
}

// takeParts returns the frames whose live time is at most horizon, with their LiveDelay.
func (pacer *pacer) takeParts(now, horizon clock.Instant) (parts []media.Frame) {
	for pacer.hasSendablePart() && pacer.nextPartTime <= horizon {
		part := pacer.queue[0]
		pacer.queue, pacer.lastPartTime = pacer.queue[1:], max(now, pacer.nextPartTime)
		pacer.nextPartTime = pacer.lastPartTime.Add(pacer.getDuration(len(part.Payload), peakRatePercent))
		part.LiveDelay = max(pacer.lastPartTime.Sub(part.CaptureTime), 0)
		parts = append(parts, part)
	}
	return parts
}
